package io.foreflow.protocol.roster;

import io.foreflow.common.model.HadoopRacks;
import io.foreflow.common.net.Network;
import io.foreflow.common.net.ThisMachine;
import io.foreflow.common.settings.Address;
import io.foreflow.wire.roster.Member;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds a host's address and rack, and never takes a failed look for the answer. It blocks, and one thread at a time uses it. */
final class Whereabouts {
    /** A site's script may be dear, and may rightly have no rack for this host. */
    private static final int LOOKS_PER_RACK_MAX = 128;

    record Place(String address, String rack) {}

    /**
     * @param sources the addresses from which the host then reached the controllers
     * @param isSteady whether the look before found the same place
     */
    private record Look(Place place, List<InetAddress> sources, boolean isSteady) {}

    /** Lists a machine's addresses. */
    interface Addresses {
        Addresses OF_THIS_MACHINE = () -> ThisMachine.interfaces().stream().flatMap(NetworkInterface::inetAddresses);

        Stream<InetAddress> list() throws IOException;
    }

    private final JoinSettings settings;
    private final List<Address> controllers;
    private final BiFunction<String, String, Optional<String>> racks;
    private final Addresses own;
    private final Function<List<Address>, List<InetAddress>> sources;
    private volatile Optional<Look> last = Optional.empty();
    private boolean hasFoundRack;
    private int looks;

    Whereabouts(
            JoinSettings settings,
            List<Address> controllers,
            BiFunction<String, String, Optional<String>> racks,
            Addresses own,
            Function<List<Address>, List<InetAddress>> sources) {
        this.sources = sources;
        this.own = own;
        this.settings = settings;
        this.controllers = controllers;
        this.racks = racks;
    }

    /**
     * The last place, if it was found twice running, and while the host had the route by which a leader has answered. While its own
     * address is away, a host finds that of any other card with a route. Safe from any thread, and it never waits.
     *
     * @param answeredAt the host's end of that connection
     */
    Optional<Place> confirmedBy(InetAddress answeredAt) {
        return last.filter(
                        look -> look.isSteady && (settings.address().isPresent() || look.sources.contains(answeredAt)))
                .map(Look::place);
    }

    /** For a host that has yet to join, and may have been renamed. */
    Place lookAfresh(String name, Roster known) throws IOException {
        last = Optional.empty();
        return look(name, known);
    }

    Place look(String name, Roster known) throws IOException {
        List<InetAddress> routed = settings.address().isPresent() ? List.of() : sources.apply(controllers);
        Place place = find(name, known);
        last = Optional.of(new Look(place, routed, last.map(Look::place).equals(Optional.of(place))));
        return place;
    }

    /** A rack that has been found stands while the address does, since a new one restarts the agent. */
    private Place find(String name, Roster known) throws IOException {
        String address = settings.address().isPresent() ? settings.address().get() : findAddress(name, known);
        looks++;
        boolean isRackDue = Integer.bitCount(looks) == 1 || looks % LOOKS_PER_RACK_MAX == 0;
        Optional<Place> standing = last.map(Look::place)
                .filter(earlier -> earlier.address.equals(address) && (hasFoundRack || !isRackDue));
        if (standing.isPresent()) {
            return standing.get();
        }
        Optional<String> rack = settings.rack().or(() -> racks.apply(name, address));
        hasFoundRack = rack.isPresent() && !rack.get().equals(HadoopRacks.DEFAULT);
        // The table or script may only be away.
        return rack.map(found -> new Place(address, found))
                .or(() -> findListed(name, known).filter(listed -> listed.address.equals(address)))
                .orElse(new Place(address, HadoopRacks.DEFAULT));
    }

    private static Optional<Place> findListed(String name, Roster known) {
        return known.members().stream()
                .filter(member -> member.getName().equals(name))
                .min(Comparator.comparing(member -> member.getState() == Member.State.RETIRED))
                .map(member -> new Place(member.getAddress(), member.getRackName()));
    }

    private String findAddress(String name, Roster known) throws IOException {
        Optional<Address> held = last.map(look -> new Address(look.place.address, 0))
                .filter(earlier ->
                        !earlier.isLoopback() && Network.isOwn(earlier.resolve().getAddress()));
        if (held.isPresent() && new Address(name, 0).resolve().isUnresolved()) {
            // The name server may only be away.
            return held.get().host();
        }
        String found = ThisMachine.addressOf(name, controllers);
        if (!new Address(found, 0).isLoopback() || controllers.stream().allMatch(Whereabouts::isWrittenAsLoopback)) {
            return found;
        }
        // A controller may be on this machine, which other machines know by a name that is loopback only here.
        List<Address> others = known.members().stream()
                .filter(member -> !member.getName().equals(name))
                .map(member ->
                        new Address(member.getAddress(), controllers.get(0).port()))
                .filter(other -> !other.isLoopback())
                .limit(1)
                .toList();
        List<Address> peers =
                Stream.concat(controllers.stream(), others.stream()).toList();
        String facing = ThisMachine.addressOf(name, peers);
        if (!new Address(facing, 0).isLoopback()) {
            return facing;
        } else if (!peers.stream().allMatch(Address::isLoopback)) {
            throw new IOException("there is no route to another machine of " + peers);
        }
        return findOuterAddress()
                .or(() -> findListed(name, known).map(Place::address))
                .orElse(facing);
    }

    private static boolean isWrittenAsLoopback(Address controller) {
        return controller.host().equalsIgnoreCase("localhost")
                || (Network.isNumeric(controller.host()) && controller.isLoopback());
    }

    private Optional<String> findOuterAddress() throws IOException {
        return own.list()
                .filter(address -> address instanceof Inet4Address
                        && !address.isLoopbackAddress()
                        && !address.isLinkLocalAddress())
                .map(InetAddress::getHostAddress)
                .findFirst();
    }
}
