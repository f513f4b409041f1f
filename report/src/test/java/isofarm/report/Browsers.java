package isofarm.report;

import static org.openqa.selenium.By.cssSelector;

import java.util.List;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Drives headless Chromium. */
public final class Browsers {
  private Browsers() {}

  /** The browser accepts the certificates of a test cluster's own authority. */
  public static ChromeDriver startBrowser() {
    ChromeOptions options =
        new ChromeOptions().setBinary(Programs.requireProgram("chromium").toFile());
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--window-size=1280,1000");
    if (System.getProperty("user.name").equals("root")) {
      // Chromium refuses to start as root with its sandbox on.
      options.addArguments("--no-sandbox");
    }
    ChromeDriverService service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(Programs.requireProgram("chromedriver").toFile())
            .build();
    options.setAcceptInsecureCerts(true);
    return new ChromeDriver(service, options);
  }

  public static List<String> getTexts(ChromeDriver browser, String selector) {
    return browser.findElements(cssSelector(selector)).stream().map(WebElement::getText).toList();
  }
}
