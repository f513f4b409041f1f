<configuration>
  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <logger name="org.apache.ratis" level="${isofarm.ratisLogLevel:-WARN}"/>
  <root level="INFO">
    <appender-ref ref="STDERR"/>
  </root>
</configuration>
