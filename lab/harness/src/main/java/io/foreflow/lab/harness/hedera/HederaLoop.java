package io.foreflow.lab.harness.hedera;

import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.lab.baselines.Hedera;
import io.foreflow.lab.emulator.switches.FlowPort;
import io.foreflow.lab.emulator.switches.FlowPort.Pin;
import io.foreflow.lab.emulator.switches.FlowPort.Pins;
import io.foreflow.lab.emulator.switches.FlowPort.Sample;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs {@link Hedera} against real leaves. One event loop owns it. */
final class HederaLoop {
    private final Topology topology;
    private final Hedera hedera;
    private final EventLoop loop;
    private final List<Leaf> leaves;

    HederaLoop(Topology topology, HederaConfig config, EventLoop loop) {
        this.topology = topology;
        this.loop = loop;
        hedera = new Hedera(topology, config.large().bytes());
        leaves = config.leaves().stream().map(Leaf::new).toList();
    }

    boolean hearsAll() {
        return leaves.stream().allMatch(leaf -> leaf.latest != null);
    }

    void runRound() {
        List<Hedera.Reading> readings = leaves.stream().flatMap(Leaf::readings).toList();
        Map<Integer, List<Pin>> pinsByRack =
                hedera.place(readings, (rack, spine) -> leaves.get(rack).isUp(spine)).stream()
                        .collect(Collectors.groupingBy(
                                pin -> topology.rackOf(pin.flow().source()),
                                Collectors.mapping(
                                        pin -> new Pin(pin.flow().flowKey(), pin.spine()), Collectors.toList())));
        for (int rack = 0; rack < leaves.size(); rack++) {
            leaves.get(rack).install(new Pins(pinsByRack.getOrDefault(rack, List.of())));
        }
    }

    private final class Leaf {
        private final Address address;
        private @Nullable Channel channel;
        private @Nullable Sample latest;

        Leaf(Address address) {
            this.address = address;
        }

        Stream<Hedera.Reading> readings() {
            return Stream.ofNullable(latest)
                    .flatMap(sample -> sample.flows().stream())
                    .map(flow -> new Hedera.Reading(
                            flow.key(), flow.source(), flow.destination(), flow.spine(), flow.bytes()));
        }

        boolean isUp(int spine) {
            return latest != null && latest.uplinksUp().get(spine);
        }

        /** Connects instead, if the leaf has not been reached or has started again. */
        void install(Pins pins) {
            if (channel != null && channel.isOpen()) {
                FlowPort.send(channel, pins);
                return;
            }
            latest = null;
            channel = Network.PLAIN
                    .connect(loop, address, opened -> FlowPort.receive(opened, Sample.class, sample -> latest = sample))
                    .channel();
        }
    }
}
