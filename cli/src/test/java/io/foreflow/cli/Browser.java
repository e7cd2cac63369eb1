package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/**
 * Headless Chromium. A test that needs it is skipped where there is no {@code chromedriver}, except in CI. With {@code
 * SCREENSHOTS=DIR} in the environment, the tests leave pictures of the pages there.
 */
final class Browser implements AutoCloseable {
    private final ChromeDriver driver;

    Browser() {
        Optional<Path> program = Programs.find("chromedriver");
        assumeTrue(program.isPresent() || System.getenv("CI") != null, "needs chromedriver");
        ChromeOptions options = new ChromeOptions()
                .addArguments("--headless", "--disable-gpu", "--disable-quic", "--disable-component-update");
        if (System.getProperty("user.name").equals("root")) {
            options.addArguments("--no-sandbox");
        }
        driver = new ChromeDriver(
                new ChromeDriverService.Builder()
                        .usingDriverExecutable(program.orElseThrow().toFile())
                        .build(),
                options);
    }

    void open(String url) {
        setScreen(1280, 900, "light");
        driver.get(url);
    }

    /** What a reader can see, with ordinary spaces. */
    String text() {
        return String.valueOf(driver.executeScript("return document.body.innerText"))
                .replace('\u00a0', ' ');
    }

    void awaitText(String... parts) {
        await().atMost(Duration.ofSeconds(60))
                .untilAsserted(() -> assertThat(text()).contains(parts));
    }

    WebElement find(String selector) {
        return driver.findElement(By.cssSelector(selector));
    }

    void type(String selector, String text) {
        find(selector).sendKeys(Keys.chord(Keys.CONTROL, "a"), Keys.DELETE, text);
    }

    String run(String script) {
        return String.valueOf(driver.executeScript(script));
    }

    /** On a desk in a light theme and on a phone in a dark one: nothing sticks out, and no name became markup. */
    void assertWellFormed(String screenshot) throws IOException {
        assertThat(text()).doesNotContain("NaN", "undefined", "Infinity", "null");
        assertThat(driver.findElements(By.cssSelector("main img, main script"))).isEmpty();
        for (int width : new int[] {390, 1280}) {
            String theme = width < 1000 ? "dark" : "light";
            setScreen(width, 900, theme);
            assertThat(run("return document.documentElement.scrollWidth")).isEqualTo(Integer.toString(width));
            String directory = System.getenv("SCREENSHOTS");
            if (directory != null) {
                setScreen(width, Integer.parseInt(run("return document.body.scrollHeight")), theme);
                Files.write(
                        Files.createDirectories(Path.of(directory)).resolve(screenshot + "-" + width + ".png"),
                        driver.getScreenshotAs(OutputType.BYTES));
            }
        }
    }

    @Override
    public void close() {
        driver.quit();
    }

    private void setScreen(int width, int height, String theme) {
        driver.executeCdpCommand(
                "Emulation.setDeviceMetricsOverride",
                Map.of("width", width, "height", height, "deviceScaleFactor", 1, "mobile", true));
        driver.executeCdpCommand(
                "Emulation.setEmulatedMedia",
                Map.of("features", List.of(Map.of("name", "prefers-color-scheme", "value", theme))));
    }
}
