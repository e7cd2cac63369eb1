package io.foreflow.protocol;

import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.wire.TopologySummary;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;

/**
 * How a receiver reaches the controllers, and what it tells them of itself.
 *
 * @param controllers every replica, in order of number; with none, there is never a lease
 * @param relays those of an agent's rack, in order of preference
 */
public record ControllerAccess(
        Network network, List<Address> controllers, List<Address> relays, TopologySummary topology) {
    /** For a switch. */
    public static ControllerAccess of(Network network, List<Address> controllers, Topology topology) {
        return new ControllerAccess(network, controllers, List.of(), summarise(topology));
    }

    /** Takes a pass over the hosts, so keep the result. */
    public static TopologySummary summarise(Topology topology) {
        StringBuilder text = new StringBuilder().append(topology.spines());
        topology.hosts()
                .forEach(host ->
                        text.append('\n').append(host.rack()).append(' ').append(host.name()));
        return TopologySummary.newBuilder()
                .setHosts(topology.hosts().size())
                .setDigest(UUID.nameUUIDFromBytes(text.toString().getBytes(StandardCharsets.UTF_8))
                        .getLeastSignificantBits())
                .build();
    }

    /** The same, for the agent on one host. */
    public ControllerAccess from(Topology.Host host, List<Address> itsRelays) {
        return new ControllerAccess(
                network,
                controllers,
                itsRelays.stream().filter(network::allows).toList(),
                topology.toBuilder()
                        .setHostName(host.name())
                        .setRack(host.rack())
                        .build());
    }
}
