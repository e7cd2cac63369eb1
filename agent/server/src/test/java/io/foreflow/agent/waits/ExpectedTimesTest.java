package io.foreflow.agent.waits;

import static io.foreflow.hook.protocol.ClusterAdvice.DISK;
import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Rate;
import io.foreflow.hook.protocol.ClusterAdvice;
import io.foreflow.wire.HostWaits;
import io.foreflow.wire.UplinkWaits;
import io.foreflow.wire.WaitChanges;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExpectedTimesTest {
    private static final Topology TOPOLOGY = Topology.uniform(250, 40, 1, new Rate(1), new Rate(1), 1);

    private static final int SSD = ClusterAdvice.key("SSD");

    private final ClusterWaits cluster = new ClusterWaits();

    @Test
    void idleDisksThatAreMeasuredAlmostTwofoldApartAreAllUsual() {
        take(row(0, 40), row(1, 70), row(2, 130), row(3, 300), row(4, 70));

        assertThat(IntStream.range(0, 5).map(host -> advice().diskMillis(keyOf(host, 0), DISK)))
                .containsExactly(70, 70, 70, 300, 70);
        assertThat(IntStream.range(0, 5).map(host -> advice().hostMillis(host, DISK)))
                .containsExactly(70, 70, 70, 300, 70);
    }

    @Test
    void nothingIsPreferredIfAllDisksAreSlow() {
        take(row(0, 280).addSlow(0), row(1, 280).addSlow(0), row(2, 280).addSlow(0));

        assertThat(IntStream.range(0, 3).map(host -> advice().diskMillis(keyOf(host, 0), DISK)))
                .containsOnly(advice().diskMillis(keyOf(0, 0), DISK));
    }

    @Test
    void oneDeadDiskOfManyHardlyCountsAgainstItsHost() {
        int[] transfers =
                IntStream.range(0, 24).map(disk -> disk == 0 ? 65_535 : 70).toArray();
        take(row(0, transfers), row(1, 65_535));

        assertThat(advice().hostMillis(0, DISK)).isEqualTo(73);
        assertThat(advice().hostMillis(1, DISK)).isGreaterThanOrEqualTo(ClusterAdvice.MILLIS_MAX);
    }

    @Test
    void disksThatAreOutOfUseDoNotSetTheUsualTime() {
        take(row(0, 65_535), row(1, 65_535), row(2, 70));

        assertThat(advice().usualMillis(DISK)).isEqualTo(70);
        assertThat(advice().isOutOfUse(keyOf(0, 0))).isTrue();
        assertThat(advice().isOutOfUse(keyOf(2, 0))).isFalse();
    }

    @Test
    void flashDoesNotHideAHostsSlowHardDisk() {
        take(withFlash(row(0, 350, 10).addSlow(0)), row(1, 70), row(2, 70));

        assertThat(advice().hostMillis(0, DISK)).isEqualTo(25 * 70);
        assertThat(advice().hostMillis(0, SSD)).isEqualTo(10);
    }

    @Test
    void equalHardDisksAreUsualAmongMoreFlash() {
        take(withFlash(row(0, 61, 13, 13)), withFlash(row(1, 80, 12, 13)), withFlash(row(2, 110, 13, 20)));

        assertThat(advice().usualMillis(DISK)).isEqualTo(80);
        assertThat(IntStream.range(0, 3).map(host -> advice().diskMillis(keyOf(host, 0), DISK)))
                .containsOnly(80);
        assertThat(IntStream.range(0, 3).map(host -> advice().hostMillis(host, DISK)))
                .containsOnly(80);
        assertThat(IntStream.range(0, 3).map(host -> advice().hostMillis(host, SSD)))
                .containsOnly(13);
    }

    @Test
    void aRowWithoutKeysKeepsTheLastOnesAndAnEmptyRowWithdrawsItsHost() {
        take(row(0, 70), row(1, 70), row(41, 70));
        take(row(41, 900).clearKeys());
        assertThat(advice().diskMillis(keyOf(41, 0), DISK)).isEqualTo(900);
        assertThat(advice().rackOf(41)).isOne();

        take(row(41).clearKeys());
        assertThat(advice().diskMillis(keyOf(41, 0), DISK)).isEqualTo(70);
        assertThat(advice().rackOf(41)).isEqualTo(ClusterAdvice.NO_RACK);
    }

    @Test
    void racksWithoutDataNodesDoNotSetTheUsualOne() {
        take(row(0, 70), row(10_000, 70));
        UplinkWaits.Builder uplinks = UplinkWaits.newBuilder();
        IntStream.of(500, 7, 7).forEach(millis -> uplinks.addOutMillis(millis).addInMillis(millis));
        cluster.take(WaitChanges.newBuilder().setUplinks(uplinks).build());

        assertThat(advice().outMillis(ClusterAdvice.NO_RACK)).isEqualTo(500);
    }

    @Test
    void theOneSlowDiskOf240000IsTheSlowestShown() {
        SplittableRandom random = new SplittableRandom(1);
        for (int host = 0; host < 10_000; host++) {
            HostWaits.Builder row = row(host, random.ints(24, 50, 90).toArray());
            IntStream.range(0, 24).forEach(disk -> row.setQueueMillis(disk, random.nextInt(1000)));
            take(host == 7777 ? row.setTransferMillis(5, 280).addSlow(5) : row);
        }
        WaitSummary summary = cluster.toTimes(TOPOLOGY).summarise();

        assertThat(summary.disks()).isEqualTo(240_000);
        assertThat(summary.slowestDisks()).hasSize(10).first().satisfies(disk -> {
            assertThat(disk.host()).isEqualTo("h7777");
            assertThat(disk.directory()).isEqualTo(5);
            assertThat(disk.millis()).isEqualTo(advice().diskMillis(keyOf(7777, 5), DISK));
        });
    }

    private ClusterAdvice advice() {
        return ClusterAdvice.decode(
                ByteBuffer.wrap(cluster.toTimes(TOPOLOGY).toAdvice().build()));
    }

    private void take(HostWaits.Builder... rows) {
        for (HostWaits.Builder row : rows) {
            cluster.take(WaitChanges.newBuilder().addHosts(row).build());
        }
    }

    private static HostWaits.Builder row(int host, int... transferMillis) {
        HostWaits.Builder row = HostWaits.newBuilder().setHost(host);
        for (int disk = 0; disk < transferMillis.length; disk++) {
            row.addTransferMillis(transferMillis[disk]).addQueueMillis(0);
            row.getKeysBuilder().setDataNode(host).addStorage(keyOf(host, disk));
        }
        return row;
    }

    /** All but its first directory. */
    private static HostWaits.Builder withFlash(HostWaits.Builder row) {
        IntStream.range(0, row.getTransferMillisCount())
                .forEach(disk -> row.getKeysBuilder().addStorageType(disk == 0 ? DISK : SSD));
        return row;
    }

    private static int keyOf(int host, int disk) {
        return 100 * host + disk;
    }
}
