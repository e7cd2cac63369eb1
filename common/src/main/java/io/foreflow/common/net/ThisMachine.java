package io.foreflow.common.net;

import io.foreflow.common.BadInputException;
import io.foreflow.common.MachineFaultException;
import io.foreflow.common.settings.Address;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** What a machine says of itself, so that one settings file can serve all. */
public final class ThisMachine {
    private ThisMachine() {}

    /** It asks no name server. */
    public static String hostName() {
        try {
            return Files.readAllLines(Path.of("/proc/sys/kernel/hostname")).get(0);
        } catch (IOException e) {
            throw BadInputException.ofFile("cannot read this machine's name", e);
        }
    }

    /** In the kernel's order, in which a real interface mostly comes before those that containers add. */
    public static List<NetworkInterface> interfaces() throws SocketException {
        return NetworkInterface.networkInterfaces()
                .sorted(Comparator.comparingInt(NetworkInterface::getIndex))
                .toList();
    }

    /** The place of this machine among several: by its name, or else by an address. It may block. */
    public static int findAmong(List<Address> machines, String key) {
        List<Integer> found = placesOf(machines, machine -> (machine.host() + ".").startsWith(hostName() + "."));
        if (found.size() != 1) {
            found = placesOf(
                    machines, machine -> Optional.ofNullable(machine.resolve().getAddress())
                            .filter(Network::isOwn)
                            .isPresent());
        }
        if (found.size() != 1) {
            // A name that does not resolve may only be late, and so may this machine's address.
            machines.forEach(ListenException::resolve);
            String why =
                    "cannot tell which of " + machines + " is this machine, " + hostName() + "; give '" + key + "'";
            throw found.isEmpty() ? new MachineFaultException(why) : new BadInputException(why);
        }
        return found.get(0);
    }

    /**
     * The address by which other hosts know this one: its name's, or else the one from which it reaches these peers.
     * Loopback comes last, since installers often map a machine's own name to it. It may block.
     */
    public static String addressOf(String name, List<Address> peers) throws IOException {
        List<InetAddress> own = new ArrayList<>();
        Optional.ofNullable(new Address(name, 0).resolve().getAddress())
                .filter(Network::isOwn)
                .ifPresent(own::add);
        peers.forEach(peer -> sourceTowards(peer).ifPresent(own::add));
        return own.stream()
                .min(Comparator.comparing(InetAddress::isLoopbackAddress))
                .orElseThrow(() -> new IOException("there is no route to any of " + peers))
                .getHostAddress();
    }

    /** Connecting a datagram socket sends nothing. */
    private static Optional<InetAddress> sourceTowards(Address peer) {
        try (DatagramSocket socket = new DatagramSocket()) {
            socket.connect(peer.resolve());
            return Optional.of(socket.getLocalAddress());
        } catch (IOException unknownOrUnreachable) {
            return Optional.empty();
        }
    }

    private static List<Integer> placesOf(List<Address> machines, Predicate<Address> isThis) {
        return IntStream.range(0, machines.size())
                .filter(place -> isThis.test(machines.get(place)))
                .boxed()
                .toList();
    }
}
