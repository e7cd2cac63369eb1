package io.foreflow.protocol.relay;

import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Setting;
import java.util.List;
import java.util.Optional;

/** How an agent finds its rack's relays, and whether its host runs one. */
public record RelaySettings(
        @Setting(value = "Relays are used once the topology has this many hosts.", byDefault = "200", min = 1)
        int fromHosts,

        @Setting(
                value =
                        "The port on which the first two hosts of each rack listen, at their addresses in the topology.",
                byDefault = "7613",
                min = 1,
                max = 65535)
        int port,

        @Setting("The relays that this agent uses, in place of those that the topology implies.")
        Optional<List<Address>> via,

        @Setting("With 'via': where this host's own relay listens, if it runs one.")
        Optional<Address> listen) {

    public static final RelaySettings DEFAULT = new RelaySettings(200, 7613, Optional.empty(), Optional.empty());

    /** In order of preference. */
    public List<Address> relaysOf(Topology topology, int host) {
        return via.orElseGet(() -> relayHosts(topology, host).stream()
                .map(relay -> addressOf(topology, relay))
                .toList());
    }

    /** Empty if this host runs no relay. */
    public Optional<Address> listenAddress(Topology topology, int host) {
        return via.isPresent()
                ? listen
                : Optional.of(addressOf(topology, host))
                        .filter(own -> relayHosts(topology, host).contains(host));
    }

    private List<Integer> relayHosts(Topology topology, int host) {
        return topology.hosts().size() < fromHosts ? List.of() : RelayGroups.relaysOf(topology, host);
    }

    private Address addressOf(Topology topology, int host) {
        return new Address(topology.hosts().get(host).address(), port);
    }
}
