<details class="glossary">
  <summary>What these terms mean</summary>
  <dl class="facts">
    <div><dt>sighting</dt><dd>one anomaly, crash, hang or error reply in one run</dd></div>
    <div><dt>finding</dt><dd>a sighting that was saved with its full history; it is pending until it has been shrunk to a case</dd></div>
    <div><dt>group</dt><dd>cases that probably share a cause; one bug can give several groups</dd></div>
    <div><dt>confirmed</dt><dd>a cycle of observed reads and writes that reproduced in at least 9 of 10 replays on fresh instances</dd></div>
    <div><dt>flaky</dt><dd>the proof holds, but replays reproduced it less often</dd></div>
    <div><dt>witnessed</dt><dd>a proved violation that has no cycle of reads and writes, such as a read of an aborted write</dd></div>
    <div><dt>1-minimal</dt><dd>removing any one operation, transaction or maintenance step leaves no failure of any type, so a step that the proof does not cite is a clue to the cause</dd></div>
    <div><dt>masked</dt><dd>a case that is as small as its own bug allows, but not 1-minimal, because a further removal shows another bug</dd></div>
    <div><dt>introduced</dt><dd>a case of the group fails on this build and is absent on the baseline, which by default is the previous campaign's build</dd></div>
    <div><dt>ww, wr, rw</dt><dd>why one transaction precedes another: the second replaced what the first wrote (ww), read what the first wrote (wr), or replaced what the first read (rw)</dd></div>
    <div><dt>realtime, session</dt><dd>the first transaction ended before the second began, anywhere (realtime) or on the same connection (session)</dd></div>
    <div><dt>kill, start</dt><dd>a node's process gets SIGKILL; it is started again on the same data directory</dd></div>
    <div><dt>power-loss</dt><dd>a kill that also drops or tears changes of files that were not synced</dd></div>
    <div><dt>repair-disk</dt><dd>the disk stops failing calls, and a node with a failed call is killed and started again</dd></div>
    <div><dt>pause, resume</dt><dd>a node's process is stopped with SIGSTOP, and continued with SIGCONT</dd></div>
    <div><dt>stall, heal, reset</dt><dd>the traffic from one node to another is held back (stall), and then delivered (heal), or discarded with its connections (reset)</dd></div>
    <div><dt>await</dt><dd>the schedule waits until the node serves transactions again</dd></div>
  </dl>
</details>
