package io.foreflow.agent.server;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.foreflow.agent.proxy.GatewayConfig;
import io.foreflow.agent.proxy.GatewayConfig.Service;
import io.foreflow.common.BadInputException;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * Refuses settings that would turn clients from a server that works to an address where none like it does, or to a closed port.
 * If the old server is down too, nothing is lost, and the operator may be about to start the new one. A verdict holds only
 * for the moment at which it is made.
 */
public final class ServerChange {
    private static final int ANSWER_MILLIS = 2000;

    /** Hadoop's service answers this with status 400, or 429 if it is full. Spark's hangs up, as does any that expects TLS. */
    private static final byte[] QUESTION = "GET / HTTP/1.0\r\n\r\n".getBytes(US_ASCII);

    private static final int STATUS_BYTES = "HTTP/1.1 400".length();

    /** What shows that a service stands for an earlier one, surest first. The rest are paired in order. */
    private static final List<BiPredicate<Service, Service>> LIKENESSES =
            List.of(ServerChange::samePort, ServerChange::sameListen, ServerChange::sameServer, (old, next) -> true);

    /** How Spark's and Hadoop's services react, by their default ports. So servers that were mixed up can be put right. */
    private static final Map<Integer, Reaction> USUAL = Map.of(7337, Reaction.HANGS_UP, 13562, Reaction.REJECTS);

    private enum Reaction {
        REFUSES("takes no connections"),
        SILENT("answers nothing"),
        HANGS_UP("is another kind of server"),
        REJECTS("is another kind of server"),
        /** As no shuffle service does. */
        REPLIES("is another kind of server");

        final String complaint;

        Reaction(String complaint) {
            this.complaint = complaint;
        }

        boolean showsKind() {
            return this != REFUSES && this != SILENT;
        }
    }

    private final GatewayConfig before;

    /** How each old server reacted while it ran, since one that is down says nothing of its kind. */
    private final Map<Address, Reaction> kinds = new HashMap<>();

    /** To watch for a move away from these settings. */
    public ServerChange(GatewayConfig before) {
        this.before = before;
    }

    private record Replacement(Service from, Service to) {
        Address old() {
            return from.server();
        }

        Address next() {
            return to.server();
        }

        /** The one rule, given how the old server reacts and how the next does. */
        boolean isSound(Reaction was, Reaction is, boolean onlyForwarded) {
            if (to.shuffle() && is == Reaction.REPLIES) {
                return was == Reaction.REPLIES;
            }
            boolean sameClients = samePort(from, to) || sameListen(from, to);
            boolean kindIsKnown = sameClients && (!onlyForwarded || was == USUAL.get(from.port()));
            return switch (was) {
                case REFUSES -> true;
                case SILENT -> is != Reaction.REFUSES;
                case REPLIES -> is.showsKind();
                case HANGS_UP, REJECTS -> kindIsKnown ? is == was || is == USUAL.get(from.port()) : is.showsKind();
            };
        }
    }

    /**
     * It blocks, and connects to nothing unless a server has been replaced. If the old settings were {@code onlyForwarded}, no
     * agent has served with them, so their servers may be of the wrong kind.
     */
    public static void check(GatewayConfig before, GatewayConfig after, boolean onlyForwarded) {
        if (!before.services().isEmpty()
                && after.services().isEmpty()
                && after.addresses().findAny().isEmpty()) {
            throw new BadInputException("'gateway' has no service any more, so every port would close;"
                    + " to do without the agent, stop its supervisor");
        }
        List<Replacement> pairs = pairs(before, after);
        List<Replacement> replacements = replacements(pairs);
        for (Replacement pair : pairs) {
            if (isGateway(pair.next(), after) && !(sameServer(pair.from, pair.to) && isGateway(pair.old(), before))) {
                throw new BadInputException("the server " + pair.next() + " is the agent itself");
            }
        }
        for (Replacement server : Stream.concat(replacements.stream(), atSameAddresses(before, after))
                .distinct()
                .toList()) {
            // If the agent takes the old server's port, what answers there may be the supervisor's socket.
            Reaction was = isGateway(server.old(), after) ? Reaction.REFUSES : reactionOf(server.old());
            Reaction is = isGateway(server.next(), before) ? Reaction.REFUSES : reactionOf(server.next());
            if (!server.isSound(was, is, onlyForwarded)) {
                throw new BadInputException(
                        "the server " + server.next() + " " + is.complaint + ", unlike the one that it replaces, "
                                + server.old() + "; correct 'server' or 'listen', or move the service and drain");
            }
        }
        if (replacements.stream().noneMatch(server -> isGateway(server.old(), after))) {
            checkKnownPorts(before, after);
        }
        pairs.forEach(pair -> checkKeepsListen(pair, before, after));
        pairs.forEach(pair -> checkKeepsClients(pair, before, after));
    }

    /** Where a client that connects as before would reach another server, unless that puts a mixed-up port right. */
    private static Stream<Replacement> atSameAddresses(GatewayConfig before, GatewayConfig after) {
        return before.services().stream().flatMap(old -> {
            List<Service> heirs = heirsOf(old, after);
            return heirs.stream()
                    .filter(next -> heirs.stream().noneMatch(heir -> sameServer(old, heir)))
                    .filter(next -> listensAsKnown(old, before) || !listensAsKnown(next, after))
                    .map(next -> new Replacement(old, next));
        });
    }

    /** The services that listen where that one did. */
    private static List<Service> heirsOf(Service old, GatewayConfig after) {
        return after.services().stream()
                .filter(next -> sameListen(old, next)
                        && OwnAddresses.clash(
                                old.listen().orElseThrow(), next.listen().orElseThrow()))
                .toList();
    }

    /** Whether it listens on the port to which the settings send its clients. */
    private static boolean listensAsKnown(Service service, GatewayConfig gateway) {
        Optional<Integer> port = service.listen().map(Address::port);
        return port.equals(Optional.of(service.port()))
                || gateway.proxy()
                        .filter(proxy -> proxy.ports().contains(service.port()) && port.equals(proxy.agentPort()))
                        .isPresent();
    }

    /**
     * A service may not leave the port that its clients know to one that had no claim to it. The files alone show this, so it
     * holds for servers that are down, or of one kind.
     */
    private static void checkKeepsClients(Replacement pair, GatewayConfig before, GatewayConfig after) {
        if (listensAsKnown(pair.from, before)
                && heirsOf(pair.from, after).stream()
                        .filter(heir -> !heir.equals(pair.to) && !sameServer(pair.from, heir))
                        .anyMatch(heir -> !listensAsKnown(heir, before) || !listensAsKnown(heir, after))) {
            throw new BadInputException(
                    "the clients of port " + pair.from.listen().orElseThrow().port()
                            + " would reach another service's server; correct 'listen'");
        }
    }

    /** Without a leaf, nothing reaches a service that has no {@code listen}. */
    private static void checkKeepsListen(Replacement pair, GatewayConfig before, GatewayConfig after) {
        pair.from
                .listen()
                .filter(old -> after.leaf().isEmpty() && pair.to.listen().isEmpty())
                .filter(old -> heirsOf(pair.from, after).isEmpty() && !serverMovesTo(old.port(), before, after))
                .ifPresent(old -> {
                    throw new BadInputException("nothing would listen on port " + old.port()
                            + " any more; without a leaf, a service needs its 'listen'");
                });
    }

    /** A server that had that port already had it at another address than the agent, so it takes no clients over. */
    private static boolean serverMovesTo(int port, GatewayConfig before, GatewayConfig after) {
        return after.services().stream()
                .filter(next -> next.server().port() == port)
                .anyMatch(next -> before.services().stream().noneMatch(old -> sameServer(old, next)));
    }

    private static void checkKnownPorts(GatewayConfig before, GatewayConfig after) {
        List<Integer> stillKnown = knownPorts(after).toList();
        knownPorts(before)
                .filter(port -> stillKnown.contains(port) && listensOn(port, before) && !listensOn(port, after))
                .filter(port -> !serverMovesTo(port, before, after))
                .findFirst()
                .ifPresent(port -> {
                    throw new BadInputException("nothing would listen on port " + port + " any more, where clients"
                            + " connect; correct 'listen', or change 'port' or 'agent_port' with it");
                });
    }

    /** Refuses a {@code listen} that other hosts' reducers, which come to the host's address, would no longer reach. */
    public static void checkReach(GatewayConfig before, GatewayConfig after, String hostAddress) {
        for (Replacement pair : pairs(before, after)) {
            if (after.leaf().isPresent()
                    || !pair.to.shuffle()
                    || pair.from.listen().isEmpty()) {
                continue;
            }
            Address old = pair.from.listen().get();
            Address next = pair.to.listen().orElse(old);
            boolean serverTakesOver = pair.next().port() == old.port() && next.port() != old.port();
            if (!next.equals(old) && !serverTakesOver && isReached(old, hostAddress) && !isReached(next, hostAddress)) {
                throw new BadInputException(
                        "the agent would listen only on " + next + ", so no reducer would reach it at " + hostAddress
                                + "; set 'listen' to 0.0.0.0:" + next.port());
            }
        }
    }

    /** An address that the machine lacks is translated, to any but loopback. One on loopback has no other machines. */
    private static boolean isReached(Address listen, String hostAddress) {
        Address reached = new Address(hostAddress, listen.port());
        return reached.isLoopback()
                || leadsTo(reached, listen)
                || (!listen.isLoopback() && !Network.isOwn(reached.resolve().getAddress()));
    }

    /** Whether a replaced server is down, and its replacement answers as one of its kind. It blocks. */
    public boolean hasMovedTo(GatewayConfig after) {
        for (Replacement server : replacements(pairs(before, after))) {
            if (accepts(server.old())) {
                kinds.compute(server.old(), (old, kind) -> kind != null && kind.showsKind() ? kind : reactionOf(old));
            } else {
                Reaction is = reactionOf(server.next());
                if (is.showsKind() && server.isSound(kinds.getOrDefault(server.old(), Reaction.REFUSES), is, false)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Those to which the settings say that clients come straight. */
    private static Stream<Integer> knownPorts(GatewayConfig gateway) {
        return Stream.concat(
                gateway.services().stream()
                        .filter(service ->
                                service.listen().isPresent() || gateway.leaf().isEmpty())
                        .map(Service::port),
                gateway.proxy().flatMap(GatewayConfig.Proxy::agentPort).stream());
    }

    private static boolean listensOn(int port, GatewayConfig gateway) {
        return gateway.services().stream()
                .flatMap(service -> service.listen().stream())
                .anyMatch(listen -> listen.port() == port);
    }

    private static List<Replacement> replacements(List<Replacement> pairs) {
        return pairs.stream().filter(pair -> !sameServer(pair.from, pair.to)).toList();
    }

    private static List<Replacement> pairs(GatewayConfig before, GatewayConfig after) {
        List<Service> added = new ArrayList<>(after.services());
        List<Service> dropped = new ArrayList<>(before.services());
        List<Replacement> pairs = new ArrayList<>();
        for (BiPredicate<Service, Service> likeness : LIKENESSES) {
            for (Service old : List.copyOf(dropped)) {
                added.stream()
                        .filter(next -> likeness.test(old, next))
                        .findFirst()
                        .ifPresent(next -> {
                            pairs.add(new Replacement(old, next));
                            dropped.remove(old);
                            added.remove(next);
                        });
            }
        }
        return pairs;
    }

    private static boolean samePort(Service old, Service next) {
        return old.port() == next.port();
    }

    private static boolean sameListen(Service old, Service next) {
        return old.listen().isPresent()
                && old.listen().map(Address::port).equals(next.listen().map(Address::port));
    }

    private static boolean sameServer(Service old, Service next) {
        return old.server().equals(next.server());
    }

    private static boolean isGateway(Address server, GatewayConfig gateway) {
        return gateway.addresses().anyMatch(listen -> leadsTo(server, listen));
    }

    static boolean leadsTo(Address server, Address listen) {
        return server.port() == listen.port()
                && !server.resolve().isUnresolved()
                && !listen.resolve().isUnresolved()
                && (server.resolve().equals(listen.resolve())
                        || (listen.resolve().getAddress().isAnyLocalAddress()
                                && Network.isOwn(server.resolve().getAddress())));
    }

    private static boolean accepts(Address server) {
        try (Socket socket = new Socket()) {
            socket.connect(server.resolve(), ANSWER_MILLIS);
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private static Reaction reactionOf(Address server) {
        try (Socket socket = new Socket()) {
            socket.connect(server.resolve(), ANSWER_MILLIS);
            socket.setSoTimeout(ANSWER_MILLIS);
            try {
                socket.getOutputStream().write(QUESTION);
                String status = new String(socket.getInputStream().readNBytes(STATUS_BYTES), US_ASCII);
                if (status.isEmpty()) {
                    return Reaction.HANGS_UP;
                }
                return status.endsWith(" 400") || status.endsWith(" 429") ? Reaction.REJECTS : Reaction.REPLIES;
            } catch (SocketTimeoutException e) {
                return Reaction.SILENT;
            } catch (IOException e) {
                return Reaction.HANGS_UP;
            }
        } catch (IOException e) {
            return Reaction.REFUSES;
        }
    }
}
