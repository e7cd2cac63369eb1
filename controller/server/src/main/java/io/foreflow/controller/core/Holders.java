package io.foreflow.controller.core;

import io.foreflow.controller.ledger.Ledger;
import io.foreflow.wire.Join;
import io.foreflow.wire.Machine;
import io.foreflow.wire.roster.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a copy of an agent, as on a machine made from its image, from taking its place and so cancelling its transfers. A host
 * stays with the process that last joined as it. The next on the same machine follows once that has no session, and one on another
 * machine only once it is gone. The leader loop owns it.
 */
final class Holders {
    /** With no transfers at stake, it need only outlast a failover or a restart. */
    private static final int IDLE_ABSENCE_SECONDS = 5;

    private static final int RIVALS_MAX = 64;
    private static final Logger LOG = LoggerFactory.getLogger(Holders.class);

    private final Ledger ledger;
    private final IntPredicate hasSession;

    /** Those of this term, which the ledger may not have yet. */
    private final Map<Integer, Join> admitted = new HashMap<>();

    private final Map<Integer, Long> loggedIncarnations = new HashMap<>();

    /** It goes by sessions alone, since the copy's greetings are no sign of the holder's life. */
    private final SilenceWatch absence;

    Holders(int hosts, Ledger ledger, IntPredicate hasSession, long nowNanos) {
        this.ledger = ledger;
        this.hasSession = hasSession;
        this.absence = new SilenceWatch(hosts, nowNanos);
    }

    void growTo(int hosts) {
        absence.growTo(hosts);
    }

    void check(long nowNanos) {
        absence.check(nowNanos, hasSession);
    }

    /** Makes the joiner the host's holder, or else returns why not. */
    Optional<String> admitOrObject(int host, Join join) {
        Optional<String> objection = holderOf(host)
                .filter(holder -> keeps(host, holder, join))
                .map(holder ->
                        "the agent at %s has the key of agent%d, which was last at %s. It gets no lease until that one is gone. A copy of a machine needs a name and a key of its own"
                                .formatted(
                                        join.getMachine().getAddress(),
                                        host,
                                        holder.getMachine().getAddress()));
        if (objection.isEmpty()) {
            admitted.put(host, join);
            absence.heard(host);
        } else if (!Objects.equals(loggedIncarnations.put(host, join.getIncarnation()), join.getIncarnation())) {
            LOG.warn("Two agents speak for one host: {}", objection.get());
        }
        if (objection.isPresent() && hasSession.test(host)) {
            admitted.computeIfPresent(
                    host, (same, holder) -> withRival(holder, join.getMachine().getHome()));
        }
        return objection;
    }

    /** Takes note that the holder, which has a session, is ending. Returns a join that tells later leaders so, and shows no old loss again. */
    Join departed(int host, boolean isRenamed) {
        Join.Builder holder = Objects.requireNonNull(admitted.get(host)).toBuilder()
                .clearCommitted()
                .clearAcknowledgedEnd();
        holder.getMachineBuilder().setDeparted(true).setRenamed(isRenamed);
        admitted.put(host, holder.build());
        return holder.build();
    }

    /**
     * Whether the host's holder is known to have left it: it has said so, or no key may speak as the host. Its transfers would count
     * twice, since the machine announces them under its next number. Another host with its home and key proves nothing, since a clone
     * of its memory has both.
     */
    boolean isAbandoned(int host) {
        return !hasSession.test(host)
                && (holderOf(host)
                                .filter(holder -> holder.getMachine().getRenamed())
                                .isPresent()
                        || listed(host)
                                .filter(entry -> entry.getKeyDigest().isEmpty())
                                .isPresent());
    }

    private Optional<Join> holderOf(int host) {
        return Optional.ofNullable(admitted.get(host)).or(() -> ledger.holderOf(host));
    }

    private Optional<Member> listed(int host) {
        List<Member> members = ledger.roster().members();
        return host < members.size() ? Optional.of(members.get(host)) : Optional.empty();
    }

    /** A machine that has run beside the holder is not its reboot. */
    private static Join withRival(Join holder, long home) {
        Join.Builder noted = holder.toBuilder();
        List<Long> rivals = holder.getMachine().getRivalsList();
        if (rivals.size() < RIVALS_MAX && !rivals.contains(home)) {
            noted.getMachineBuilder().addRivals(home);
        }
        return noted.build();
    }

    private boolean keeps(int host, Join holder, Join joiner) {
        Machine held = holder.getMachine();
        Machine other = joiner.getMachine();
        if (holder.getIncarnation() == joiner.getIncarnation()
                || held.getAddress().isEmpty()
                || held.getRenamed()) {
            return false;
        } else if (hasSession.test(host)) {
            return true;
        } else if (!joiner.hasMachine()
                || hasLostKey(host, held)
                || held.getAddress().equals(other.getAddress())
                || held.getHome() == other.getHome()) {
            return false;
        }
        int seconds = absence.silentSeconds(host);
        // A dead holder's session lingers, so only a farewell shows that it was alive beside them.
        if (held.getDeparted() && held.getRivalsList().contains(other.getHome())) {
            return seconds <= SilenceWatch.LIMIT_SECONDS;
        }
        return seconds <= IDLE_ABSENCE_SECONDS
                || (seconds <= SilenceWatch.LIMIT_SECONDS
                        && !held.getDeparted()
                        && !hasCardOf(held, other)
                        && ledger.bookOf(host).transfers().size() > 0);
    }

    /** Whether the roster has given the number to another key, as for a machine that was retired and replaced. */
    private boolean hasLostKey(int host, Machine held) {
        return !held.getKeyDigest().isEmpty()
                && listed(host)
                        .filter(entry -> !entry.getKeyDigest().equals(held.getKeyDigest()))
                        .isPresent();
    }

    /**
     * Only one card counts, since a bridge's hardware address may be copied with an image: that of the holder's connection, or else,
     * as over loopback, its first.
     */
    private static boolean hasCardOf(Machine held, Machine other) {
        Stream<Machine.Card> used =
                held.getCardsList().stream().filter(card -> card.getAddress().equals(held.getAddress()));
        return Stream.concat(used, held.getCardsList().stream()).limit(1).anyMatch(card -> other.getCardsList().stream()
                .anyMatch(its -> its.getHardware().equals(card.getHardware())));
    }
}
