package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Simulated nights' reports in a real browser. */
class ReportPageIT {
    private static final String NAME = "</script><img src=x>Été " + "L".repeat(150);

    @AutoClose
    private final Browser browser = new Browser();

    @TempDir
    Path directory;

    @Test
    void namesWhatEndedANightOf900Jobs() throws IOException {
        assertThat(simulate("""
                cluster: {racks: 60, hosts_per_rack: 1, spines: 2, disks_per_host: 4, oversubscription: 5}
                jobs:
                  - {name: small, count: 898, every: 10ms, maps: 1, reducers: 1, shuffle: 2MB, map_time: 100ms}
                  - {name: first, maps: 4, reducers: 4, shuffle: 100MB}
                  - {name: "%s", after: [first], maps: 16, reducers: 8, shuffle: 4GB, map_racks: [0]}
                events: [{at: 0s, link: rack0/spine1, capacity: 25%%}]
                """.formatted(NAME), "stock,foreflow")).isZero();

        assertThat(browser.text())
                .contains(
                        "Gain over stock",
                        "The last job was " + NAME,
                        "It had to wait for first",
                        "Restoring what had lost capacity and was full for long: rack0/spine1 outbound.",
                        "rack0/spine1 keeps 25% of its rate",
                        "The uplinks of rack0",
                        "15 of 900 jobs",
                        "Bytes that they got")
                .containsPattern("LLL\\s+[\\d.]+ s, last")
                .doesNotContain("bytes_verified");
        browser.assertWellFormed("report");
        browser.type("input", "SMALL-897");
        browser.awaitText("1 of 900 jobs");
        browser.type("input", "");
        browser.find("th button").click();
        assertThat(browser.text()).containsPattern("(?s)small-8\\s.*small-9\\s.*small-10\\s");
    }

    @Test
    void theTableOfJobsFitsADeskAndStaysWhereItWasScrolled() throws IOException {
        assertThat(simulate("""
                cluster: {racks: 2, hosts_per_rack: 2}
                jobs: [{name: nightly-report, maps: 16, reducers: 8, shuffle: 2GB}]
                """, "stock,local,foreflow")).isZero();
        String table = "const t = document.querySelector('th button').closest('.scroll');";

        assertThat(browser.run(table + "return t.scrollWidth - t.clientWidth")).isEqualTo("0");
        browser.run(
                table + "document.body.style.width = '390px'; t.scrollLeft = 200; t.querySelector('button').click()");
        assertThat(browser.run(table + "return t.scrollLeft")).isEqualTo("200");
    }

    @Test
    void showsNoTimeOrGainForAFailedRun() throws IOException {
        assertThat(simulate("""
                cluster: {racks: 2, hosts_per_rack: 2, spines: 2, disks_per_host: 2}
                jobs:
                  - {name: a, maps: 16, reducers: 8, shuffle: 10GB, map_time: 1s}
                  - {name: c, after: [a], maps: 16, reducers: 8, shuffle: 2GB}
                events: [{at: 8s, kill: rack1/host1}]
                """, "local,foreflow")).isOne();

        assertThat(browser.text())
                .contains("local: a failed.", "local: c never started.", "From 8.0 s on: kill rack1/host1.")
                .doesNotContain("×", "\t0.0 s");
        browser.assertWellFormed("failed");
    }

    private int simulate(String scenario, String policies) throws IOException {
        Path night = Files.writeString(directory.resolve("night.yaml"), scenario);
        String[] command = {"simulate", night.toString(), "--policy", policies, "--out", directory.toString()};
        int status = Main.commandLine(command).execute(command);
        browser.open(directory.resolve("report.html").toUri().toString());
        return status;
    }
}
