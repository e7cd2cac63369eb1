package io.foreflow.protocol;

import com.google.protobuf.ByteString;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.protocol.feed.ExcerptCipher;
import io.foreflow.wire.TopologySummary;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.EventLoop;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * How a receiver reaches the controllers, and what it tells them of itself.
 *
 * @param controllers every replica, in order of number; with none, there is never a lease
 * @param relays those of an agent's rack, in order of preference
 * @param toRelays how a relay is dialled
 * @param ciphers makes a term's from its key
 */
public record ControllerAccess(
        Network network,
        List<Address> controllers,
        List<Address> relays,
        TopologySummary topology,
        Dialler toRelays,
        Function<ByteString, ExcerptCipher> ciphers) {

    /** Opens a connection that has no TLS of its own. However the attempt fails, the future's channel closes. */
    @FunctionalInterface
    public interface Dialler {
        ChannelFuture dial(EventLoop loop, Address address, Consumer<Channel> setUp);
    }

    /** For a receiver that has its process to itself. */
    public ControllerAccess(
            Network network, List<Address> controllers, List<Address> relays, TopologySummary topology) {
        this(network, controllers, relays, topology, network::connectUnsecured, ExcerptCipher::new);
    }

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
        StringBuilder details = new StringBuilder(String.format(
                Locale.ROOT,
                "%d %d %d %s",
                topology.nic().bytesPerSecond(),
                topology.uplink().bytesPerSecond(),
                topology.ruleCapacity(),
                topology.marks()));
        // A retired host's address is of no use to anyone.
        topology.hosts().forEach(host -> details.append('\n').append(host.retired() ? "retired" : host.address()));
        return TopologySummary.newBuilder()
                .setHosts(topology.hosts().size())
                .setDigest(digestOf(text))
                .setDetailsDigest(digestOf(details))
                .build();
    }

    private static long digestOf(StringBuilder text) {
        return UUID.nameUUIDFromBytes(text.toString().getBytes(StandardCharsets.UTF_8))
                .getLeastSignificantBits();
    }

    /** The same, for the agent on one host. */
    public ControllerAccess from(Topology.Host host, List<Address> itsRelays) {
        return new ControllerAccess(
                network,
                controllers,
                allowed(itsRelays),
                topology.toBuilder()
                        .setHostName(host.name())
                        .setRack(host.rack())
                        .build(),
                toRelays,
                ciphers);
    }

    public List<Address> allowed(List<Address> addresses) {
        return addresses.stream().filter(network::allows).toList();
    }
}
