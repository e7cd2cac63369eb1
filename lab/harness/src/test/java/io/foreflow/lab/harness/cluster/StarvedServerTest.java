package io.foreflow.lab.harness.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.agent.scheduler.SchedulerCounts;
import io.foreflow.lab.emulator.admin.FabricReport;
import io.foreflow.lab.emulator.admin.Reading;
import io.foreflow.lab.harness.launch.CoreWait;
import io.foreflow.lab.report.RunReport;
import io.foreflow.lab.scenario.Policy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class StarvedServerTest {
    private final List<Process> servers = new ArrayList<>();

    @AfterEach
    void stop() {
        servers.forEach(Process::destroyForcibly);
    }

    @Test
    void aRunIsNotValidIfItsServersWaitForCoresThoughLinksAndDisksKeepUp() throws Exception {
        String core = Files.readString(Path.of("/proc/self/status"))
                .replaceFirst("(?s).*Cpus_allowed_list:\t([0-9]+).*", "$1");
        for (int i = 0; i < 3; i++) {
            servers.add(
                    new ProcessBuilder("taskset", "-c", core, "sh", "-c", "while kill -0 $PPID; do :; done").start());
        }
        CoreWait wait = new CoreWait(servers.stream());
        Thread.sleep(1000);

        assertThat(isValid(wait.worstShare())).isFalse();
        assertThat(isValid(0)).isTrue();
    }

    private static boolean isValid(double serverWait) {
        FabricReport sound = new FabricReport(Reading.Tally.ZERO, Map.of(Reading.Kind.DISK, 1.0), RunReport.Loads.NONE);
        return new Figures(Policy.FOREFLOW, 1, sound, SchedulerCounts.ZERO)
                .report(
                        List.of(),
                        new RunReport.Delivery(0, 0, 0, 0),
                        null,
                        Figures.Findings.NONE.with(Figures.SERVER_WAIT, serverWait))
                .emulationValid();
    }
}
