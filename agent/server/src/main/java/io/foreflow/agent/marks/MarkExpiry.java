package io.foreflow.agent.marks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.foreflow.common.Chores;
import io.foreflow.common.Processes;
import io.foreflow.common.model.MarkRenewal;
import io.foreflow.common.model.Topology;
import io.foreflow.linux.FilteredDatagrams;
import io.foreflow.linux.SocketDiagnostics.Ends;
import java.io.IOException;
import java.io.InputStream;
import java.net.Inet4Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Gives marks an end that Linux itself keeps, since a paused or dead server's sockets go on sending, and no other process can change
 * them. Loading the rules of {@code expire-marks.sh} takes root, and renewing a mark does not. See journal/expiring-marks.md.
 */
public final class MarkExpiry {
    public static final String FIX =
            "install nftables, and run 'agent/expire-marks USER' of the release as root, with the agent's user";

    // The script has a rule for each length.
    private static final int STEP_MILLIS = 10;
    private static final int MILLIS_MAX = 160;

    private static final long RETRY_SECONDS = 5;
    private static final long PROBE_NANOS = SocketMarks.REVIEW_NANOS;

    private static final InetSocketAddress RULES = new InetSocketAddress("127.70.70.70", 9);
    private static final InetSocketAddress IPV4_DETOURS = new InetSocketAddress(RULES.getAddress(), 10);
    private static final InetSocketAddress IPV6_DETOURS = new InetSocketAddress(RULES.getAddress(), 11);

    /** The rules let this pass, which a firewall that drops everything would not. */
    private static final byte[] NO_RENEWAL = new MarkRenewal(0, MILLIS_MAX + 1, 0, 0).bytes();

    /**
     * Steers with no rules, so that a paused or dead server's marks stay. It is for user namespaces, as under the lab's kernel
     * routers, where Linux may refuse the rules.
     */
    private static final boolean IS_WAIVED = "off".equals(System.getenv("FOREFLOW_MARK_EXPIRY"));

    private final FilteredDatagrams datagrams = new FilteredDatagrams();
    private final ScheduledExecutorService loader = Chores.thread("mark-rules");
    private final Runnable load = Chores.guarded("Loading the rules that end marks", MarkExpiry::load);
    private final AtomicBoolean triedLately = new AtomicBoolean();
    private boolean wasOpen;
    private long probedNanos;

    /** Lets a server's packets keep their marks for so long, or up to 10 ms more. If it fails, nothing would end this mark. */
    public boolean renew(InetSocketAddress server, int millis, int dscp) {
        if (tell(server, roundedUp(millis), dscp)) {
            return true;
        }
        loadSoon();
        return false;
    }

    /** At once, whether or not the server runs. */
    public void end(InetSocketAddress server) {
        tell(server, 0, 0);
    }

    /** Whether a host with this address is meant to have the rules. The lab's hosts have none. */
    public static boolean expectsRules(String address) {
        return !IS_WAIVED && !Topology.isLoopback(address);
    }

    /** Has Linux itself mark a connection for so long, or up to 10 ms more. A time of 0 ends its mark, and must precede another. */
    public boolean mark(Ends ends, int millis, int dscp) {
        byte[] peer = ends.peer().getAddress().getAddress();
        ByteBuffer order = ByteBuffer.allocate(4 * Character.BYTES + peer.length)
                .putChar((char) roundedUp(millis))
                .putChar((char) dscp)
                .putChar((char) ends.local().getPort())
                .putChar((char) ends.peer().getPort())
                .put(peer);
        if (datagrams.isDropped(order.array(), peer.length == Integer.BYTES ? IPV4_DETOURS : IPV6_DETOURS)) {
            return true;
        }
        loadSoon();
        return false;
    }

    private static int roundedUp(int millis) {
        return (Math.min(millis, MILLIS_MAX) + STEP_MILLIS - 1) / STEP_MILLIS * STEP_MILLIS;
    }

    public boolean works() {
        return isTaken(new MarkRenewal(0, 0, 0, 0));
    }

    private boolean tell(InetSocketAddress server, int millis, int dscp) {
        MarkRenewal renewal = new MarkRenewal(server.getPort(), millis, dscp, System.nanoTime());
        if (server.getAddress() instanceof Inet4Address own && own.isLoopbackAddress()) {
            // Loopback leads to no switch. In the lab, whatever stands for the host's network listens there.
            datagrams.isDropped(renewal.bytes(), server);
            return true;
        }
        return isTaken(renewal);
    }

    private boolean isTaken(MarkRenewal renewal) {
        return IS_WAIVED || (datagrams.isDropped(renewal.bytes(), RULES) && isFirewallOpen(renewal.sentNanos()));
    }

    /** A datagram that is delivered costs several that are dropped, so one answer serves many renewals. */
    private boolean isFirewallOpen(long nowNanos) {
        if (!wasOpen || nowNanos - probedNanos > PROBE_NANOS) {
            wasOpen = !datagrams.isDropped(NO_RENEWAL, RULES);
            probedNanos = nowNanos;
        }
        return wasOpen;
    }

    /** An agent that has the right loads the rules itself. Any other logs what to do. */
    private void loadSoon() {
        if (!triedLately.getAndSet(true)) {
            loader.execute(load);
            loader.schedule(() -> triedLately.set(false), RETRY_SECONDS, SECONDS);
        }
    }

    /** Throws unless this process could load the rules. It changes nothing. */
    public static void checkLoadable() throws IOException {
        load("--check");
    }

    private static void load(String... options) throws IOException {
        try (InputStream in = requireNonNull(MarkExpiry.class.getResourceAsStream("expire-marks.sh"))) {
            String script = new String(in.readAllBytes(), UTF_8);
            List<String> command =
                    new ArrayList<>(List.of("sh", "-c", script, "expire-marks", System.getProperty("user.name")));
            command.addAll(List.of(options));
            Process shell =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String said = new String(shell.getInputStream().readAllBytes(), UTF_8);
            if (Processes.awaitEnd(shell) != 0) {
                throw new IOException("no connection is marked without them ("
                        + said.lines().findFirst().orElse("") + "). Fix: " + FIX);
            }
        }
    }
}
