package io.foreflow.dist;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Within a minute of a fault's end, and with no operator, every node is healthy, every host has a lease and its fetches are
 * managed. See passing-faults.sh.
 */
class PassingFaultsIT {
    private static final String EVERY_NODE = " controller agent service";
    private static final String OWN_CLOCKS =
            "FAKETIME_LIBRARY=$(ls /usr/lib/*/faketime/libfaketimeMT.so.1); export FAKETIME_LIBRARY";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path work;

    @Test
    @Tag("timed")
    void nodesRecoverFromAFewFaults() throws Exception {
        play("", List.of("read-only controller controller", "missing shuffle", "no-names -" + EVERY_NODE));
    }

    /** A hung directory needs /dev/fuse. */
    @ParameterizedTest
    @ValueSource(strings = {"full", "read-only", "missing", "hung"})
    @Tag("long")
    void nodesRecoverFromAFaultOfAnyDirectory(String fault) throws Exception {
        play(
                "",
                runningAndStarting(Stream.of("settings", "controller", "agent", "hook", "shuffle")
                        .map(directory -> fault + " " + directory)));
    }

    /** Until it is mounted, a disk's place is an empty directory that can be written. */
    @Test
    @Tag("long")
    void nodesRecoverFromALateMount() throws Exception {
        play(
                "",
                Stream.of(
                                "controller controller",
                                "controller",
                                "shuffle agent service",
                                "hook agent service",
                                "hook",
                                "agent",
                                "agent agent")
                        .map(line -> "unmounted " + line)
                        .toList());
    }

    @Test
    @Tag("long")
    void nodesRecoverFromALateNetworkAndAWrongClock() throws Exception {
        play(
                OWN_CLOCKS,
                runningAndStarting(Stream.of("no-names -", "no-address -", "clock-ahead -", "clock-behind -")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"full", "read-only", "missing", "hung", "no-names", "no-address", "clock-ahead", "clock-behind"})
    @Tag("long")
    void nodesRecoverFromAFaultAtTheirVeryFirstStart(String fault) throws Exception {
        play("export FIRST_FAULT=" + fault + "\n" + (fault.startsWith("clock") ? OWN_CLOCKS : ""), List.of());
    }

    private static List<String> runningAndStarting(Stream<String> faults) {
        return faults.flatMap(fault -> Stream.of(fault, fault + EVERY_NODE)).toList();
    }

    private void play(String setUp, List<String> faults) throws Exception {
        Namespaces namespaces = new Namespaces(work);
        namespaces.assumeAvailable();
        Files.write(work.resolve("faults.txt"), faults);
        Path built = Path.of("../lab/workloads/replay/target").toAbsolutePath();
        Files.writeString(
                work.resolve("classpath"),
                built.resolve("foreflow-replay.jar") + ":" + Files.readString(built.resolve("runtime.classpath")));
        Path archive =
                Path.of("target", System.getProperty("release") + ".tar.gz").toAbsolutePath();
        String script = """
                %s
                tar xzf '%s' --no-same-owner
                exec "$RIGS/three-hosts/passing-faults.sh"
                """.formatted(setUp, archive);

        int status = namespaces.run(script, Duration.ofSeconds(300 + 90L * faults.size()));

        String said = Files.readString(work.resolve("rig.log"));
        System.out.print(said);
        assertThat(status).as("%sThe nodes' logs are in %s", said, work).isZero();
        assertThat(said.lines().filter(line -> line.startsWith("Recovered"))).hasSize(1 + faults.size());
    }
}
