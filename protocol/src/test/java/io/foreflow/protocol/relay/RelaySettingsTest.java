package io.foreflow.protocol.relay;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Rate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RelaySettingsTest {
    private static Topology racksOf(int racks, int hostsPerRack) {
        return Topology.uniform(racks, hostsPerRack, 1, Rate.parse("10Gbit/s"), Rate.parse("10Gbit/s"), 4000);
    }

    @Test
    void everyAgentOfALargeClusterUsesTheTwoRelaysThatItsRackRuns() {
        Topology topology = racksOf(5, 40);
        for (int host = 0; host < 200; host++) {
            int rack = topology.rackOf(host);
            List<Address> running = IntStream.range(0, 200)
                    .filter(other -> topology.rackOf(other) == rack)
                    .boxed()
                    .flatMap(other -> RelaySettings.DEFAULT.listenAddress(topology, other).stream())
                    .toList();
            assertThat(RelaySettings.DEFAULT.relaysOf(topology, host))
                    .hasSize(2)
                    .isEqualTo(running);
        }
    }

    @Test
    void aSmallClusterAndARackOfOneHaveNone() {
        assertThat(RelaySettings.DEFAULT.relaysOf(racksOf(4, 40), 0)).isEmpty();
        assertThat(RelaySettings.DEFAULT.listenAddress(racksOf(4, 40), 0)).isEmpty();
        assertThat(RelaySettings.DEFAULT.relaysOf(racksOf(300, 1), 0)).isEmpty();
    }

    @Test
    void oneHugeRackIsSplit() {
        assertThat(RelayGroups.relaysOf(racksOf(1, 300), 200)).containsExactly(192, 193);
    }
}
