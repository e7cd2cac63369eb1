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
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/**
 * Finds a host's address and rack, and never takes a failed look for the answer. While its own address is away, a host finds that of
 * any other card with a route, so one that has joined must look only just after a leader has answered. A look blocks, and one thread
 * at a time makes it.
 */
final class Whereabouts {
    /** A site's script may be dear, and may rightly have no rack for this host. */
    private static final int LOOKS_PER_RACK_MAX = 128;

    record Place(String address, String rack) {}

    /**
     * @param outages how many there had been when it began
     * @param isSteady whether the look before found the same place, with no outage between them
     */
    private record Look(Place place, int outages, boolean isSteady) {}

    /** Lists a machine's addresses. */
    interface Addresses {
        Addresses OF_THIS_MACHINE = () -> ThisMachine.interfaces().stream().flatMap(NetworkInterface::inetAddresses);

        Stream<InetAddress> list() throws IOException;
    }

    private final JoinSettings settings;
    private final List<Address> controllers;
    private final BiFunction<String, String, Optional<String>> racks;
    private final Addresses own;
    private final AtomicInteger outages = new AtomicInteger();
    private volatile Optional<Look> last = Optional.empty();

    /** The last address that was both found and listed. */
    private Optional<String> held = Optional.empty();

    private boolean hasFoundRack;
    private int looks;

    Whereabouts(
            JoinSettings settings,
            List<Address> controllers,
            BiFunction<String, String, Optional<String>> racks,
            Addresses own) {
        this.own = own;
        this.settings = settings;
        this.controllers = controllers;
        this.racks = racks;
    }

    /** The last place, if it was found twice running since the last outage. Safe from any thread, and it never waits. */
    Optional<Place> confirmed() {
        return last.filter(look -> look.isSteady && look.outages == outages.get())
                .map(Look::place);
    }

    /** No leader has answered a question, so a look that was slow may have ended without the host's address. Safe from any thread. */
    void noteOutage() {
        outages.incrementAndGet();
    }

    /** For a host that has yet to join, and may have been renamed. */
    Place lookAfresh(String name, Roster known) throws IOException {
        last = Optional.empty();
        held = Optional.empty();
        return look(name, known);
    }

    Place look(String name, Roster known) throws IOException {
        int before = outages.get();
        Place place = find(name, known);
        boolean isSteady = last.filter(look -> look.place.equals(place) && look.outages == before)
                .isPresent();
        last = Optional.of(new Look(place, before, isSteady));
        if (findListed(name, known).map(Place::address).equals(Optional.of(place.address))) {
            held = Optional.of(place.address);
        }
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
        if (held.isPresent()
                && hasOuter(new Address(held.get(), 0))
                && new Address(name, 0).resolve().isUnresolved()) {
            // The name server may only be away.
            return held.get();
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

    private boolean hasOuter(Address address) throws IOException {
        return !address.isLoopback()
                && own.list().anyMatch(its -> its.equals(address.resolve().getAddress()));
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
