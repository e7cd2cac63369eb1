package io.foreflow.lab.emulator.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.Json;
import io.foreflow.common.model.NodeId;
import io.foreflow.lab.emulator.admin.Reading.Kind;
import io.foreflow.lab.emulator.admin.Reading.Tally;
import io.foreflow.lab.emulator.admin.Reading.Usage;
import io.foreflow.lab.report.Part;
import io.foreflow.lab.report.RunReport.Load;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FabricAdminTest {
    private static final Instant END = Instant.ofEpochSecond(10);

    @TempDir
    private Path directory;

    @Test
    void addsUpAKilledProcessAndItsSuccessor() throws IOException {
        FabricAdmin admin = new FabricAdmin(directory);
        write("1", reading(500, "host0/disk10", 0, 10) + reading(750, "host0/disk10", 0, 30) + "{\"node\": \"ag");
        write("2", reading(9500, "host0/disk9", 0, 5));

        FabricReport report = admin.report(Instant.EPOCH, END);
        assertThat(report.tally().readAheadUnusedBytes()).isEqualTo(35);
        assertThat(report.loads().parts()).extracting(Load::part).containsExactly(Part.disk(0, 10), Part.disk(0, 9));
        assertThat(report.loads().parts().get(0).shares()).hasSize(10).startsWith(0.5f, 0);
        assertThat(report.emulationValid()).isTrue();
    }

    @Test
    void knowsEachLinkAsTheScenarioDoes() {
        List<Usage> usages = List.of(
                new Usage(Kind.NIC, "agent3>leaf1", 1, 1, 0),
                new Usage(Kind.NIC, "leaf1>agent3", 1, 1, 0),
                new Usage(Kind.UPLINK, "leaf1>spine2", 1, 1, 0),
                new Usage(Kind.UPLINK, "spine2>leaf1", 1, 1, 0));
        List<Reading> readings = List.of(new Reading("leaf1", 500, usages, Tally.ZERO));

        assertThat(FabricReport.of(Tally.ZERO, readings, Instant.EPOCH, END, reading -> false)
                        .loads()
                        .parts())
                .extracting(Load::part)
                .containsExactly(
                        Part.hostLink(3, false),
                        Part.hostLink(3, true),
                        Part.uplink(1, 2, false),
                        Part.uplink(1, 2, true));
    }

    @Test
    void lostTimeMakesTheRunInvalidUnlessAPauseExplainsIt() throws IOException {
        FabricAdmin admin = new FabricAdmin(directory);
        write("1", reading(4100, "host0/disk0", 0.2, 0));
        assertThat(admin.report(Instant.EPOCH, END).emulationValid()).isFalse();

        admin.excusePause(new NodeId(NodeId.Role.AGENT, 0), Instant.ofEpochSecond(1), Instant.ofEpochSecond(4));
        assertThat(admin.report(Instant.EPOCH, END).emulationValid()).isTrue();
    }

    private static String reading(long atMillis, String disk, double lostSeconds, long readAheadBytes)
            throws IOException {
        List<Usage> usages = List.of(new Usage(Kind.DISK, disk, 0.25, 3, lostSeconds));
        return Json.MAPPER.writeValueAsString(new Reading("agent0", atMillis, usages, Tally.ofCache(readAheadBytes, 0)))
                + "\n";
    }

    private void write(String process, String text) throws IOException {
        Files.writeString(directory.resolve(process + FabricAdmin.READINGS_SUFFIX), text);
    }
}
