package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.cli.FrameworkLab.Ended;
import io.foreflow.common.Processes;
import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.Jvm;
import io.foreflow.lab.harness.launch.Sandbox;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two loopback addresses stand for two machines, with mutual TLS between them. */
class ScatterIT {
    @Test
    void aNightRunsFromEachMachinesOwnFolder(@TempDir Path directory) throws IOException {
        FrameworkLab lab = new FrameworkLab(directory, "spark");
        Path scenario = lab.scenario("""
                scale: 256
                cluster: {racks: 2, hosts_per_rack: 1, spines: 1, disks_per_host: 2}
                jobs: [{name: a, maps: 4, reducers: 4, shuffle: 200MB, map_time: 100ms, reduce_time: 0s}]
                """);
        try (Sandbox sandbox = Sandbox.open(0)) {
            String near = sandbox.loopback(0, 1);
            String far = sandbox.loopback(0, 2);
            Path plan = directory.resolve("plan");
            Path nearFolder = plan.resolve("machines/" + near);
            Path farFolder = plan.resolve("machines/" + far);
            succeeds(lab.foreflow(
                    "scatter",
                    "plan",
                    scenario,
                    "--out",
                    plan,
                    "--first-port",
                    sandbox.port(),
                    "--driver",
                    near,
                    "--controllers",
                    far,
                    "--switches",
                    far,
                    "--hosts",
                    near + "," + far));
            assertThat(nearFolder.resolve("certs").toFile().list((parent, name) -> name.endsWith(".key")))
                    .containsExactlyInAnyOrderElementsOf(List.of("agent0.key", "operator0.key"));

            Child farMachine = sandbox.start(
                    "far",
                    Jvm.module("cli", Main.class.getName())
                            .options("-Dforeflow.home=" + Jvm.home())
                            .arguments("scatter", "start", farFolder));
            succeeds(lab.foreflow("scatter", "start", nearFolder));
            farMachine.process().destroy();
            Processes.awaitEnd(farMachine.process());

            succeeds(lab.foreflow(
                    "scatter",
                    "report",
                    nearFolder.resolve("results"),
                    farFolder.resolve("results"),
                    "--out",
                    directory.resolve("report")));
        }
    }

    private static void succeeds(Ended ended) {
        assertThat(ended.status()).as(ended.output()).isZero();
    }
}
