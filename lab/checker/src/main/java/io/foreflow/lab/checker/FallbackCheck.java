package io.foreflow.lab.checker;

import io.foreflow.lab.checker.Transfers.Source;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** Looks for an agent that still obeys a controller more than 200 ms after it ceased to be prompt. */
final class FallbackCheck {
    static final long LIMIT_US = 200_000;

    /** The events in which an agent acts on a leader's word, from {@code first_us} to {@code last_us}. */
    static final Map<String, String> DEEDS = new TreeMap<>(Map.of(
            "steered",
            "steered a chunk",
            MarkedPackets.EVENT,
            "had a marked packet leave",
            "ordered",
            "ordered fetches by a plan"));

    private final Recording recording;
    private final Transfers transfers;
    private final long skewUs;
    private final VerdictBuilder findings;
    private final List<Fault> faults;

    FallbackCheck(Recording recording, Transfers transfers, List<Fault> faults, long skewUs, VerdictBuilder findings) {
        this.recording = recording;
        this.transfers = transfers;
        this.skewUs = skewUs;
        this.findings = findings;
        this.faults = faults;
    }

    void run() {
        findings.counted("faults", faults.size());
        findings.counted(
                "chunks_steered",
                recording.all("steered").stream()
                        .mapToLong(steered -> steered.number("chunks"))
                        .sum());
        faults.stream().filter(Fault::removesController).forEach(fault -> {
            findings.fellBackAfter(0);
            measureMarkedPackets(fault);
            DEEDS.keySet().forEach(deed -> checkFault(fault, deed));
        });
        DEEDS.keySet().forEach(deed -> recording.all(deed).forEach(this::checkHeardLately));
        recording.all("announced").forEach(event -> checkAnswered(event, life -> life.acknowledgedUs));
        recording.all("bound").forEach(event -> checkAnswered(event, life -> life.bindingUs));
        recording.all("lease_began").forEach(this::checkRulesCleared);
    }

    /** The figure counts from the earliest that the fault can have struck, and a violation from the latest. */
    private void checkFault(Fault fault, String deed) {
        boolean everyone = fault.strikesControllers();
        long endUs = healedUs(fault);
        for (String agent : everyone ? recording.nodesWith(deed) : fault.nodes()) {
            long leaderTerm = everyone ? fault.began().term() : Long.MAX_VALUE;
            for (HistoryEvent steered : recording.between(agent, deed, fault.earliestUs(), Long.MAX_VALUE)) {
                if (steered.term() > leaderTerm || steered.number("first_us") >= endUs - skewUs) {
                    break;
                }
                long lastUs = Math.min(steered.number("last_us"), endUs);
                findings.fellBackAfter(awakeUs(steered, fault.earliestUs(), lastUs));
                if (isLate(
                        steered,
                        fault.latestUs() + skewUs,
                        lastUs,
                        "fault " + fault.began().number("fault"))) {
                    break;
                }
            }
        }
    }

    /** Routers are read only now and then, and see packets that have waited in a host's queue, so this is a figure and no promise. */
    private void measureMarkedPackets(Fault fault) {
        long endUs = recording.all("took_office").stream()
                .mapToLong(HistoryEvent::atUs)
                .filter(tookUs -> fault.strikesControllers() && tookUs > fault.earliestUs())
                .reduce(healedUs(fault), Math::min);
        for (HistoryEvent seen : recording.of("routers", "saw_marks")) {
            long lastUs = seen.number("last_us");
            if (lastUs > fault.earliestUs()
                    && seen.atUs() < endUs
                    && (fault.strikesControllers() || fault.nodes().contains("agent" + seen.number("host")))) {
                findings.longest("marked_packet_max_ms", lastUs - fault.earliestUs());
            }
        }
    }

    /** A fault that spares the leader takes its quorum only together with others, so the first to heal returns it. */
    private long healedUs(Fault fault) {
        if (!fault.strikesControllers() || fault.nodes().contains(fault.began().text("leader"))) {
            return fault.endUs();
        }
        return faults.stream()
                .filter(other -> other.strikesControllers()
                        && other.earliestUs() <= fault.latestUs()
                        && other.endUs() > fault.latestUs())
                .mapToLong(Fault::endUs)
                .reduce(fault.endUs(), Math::min);
    }

    /** Holds whatever the cause, so it covers a leader that is merely slow. */
    private void checkHeardLately(HistoryEvent steered) {
        for (long atUs : new long[] {steered.number("first_us"), steered.number("last_us")}) {
            List<HistoryEvent> heard = recording.between(steered.node(), "epoch_accepted", Long.MIN_VALUE, atUs);
            if (heard.isEmpty()) {
                findings.violation(Promise.FALLBACK, steered, describe(steered) + " before it had heard a leader");
                return;
            }
            HistoryEvent last = heard.get(heard.size() - 1);
            if (isLate(
                    steered,
                    last.atUs() - last.number("nonce_age_us"),
                    atUs,
                    "it sent the last nonce to be answered")) {
                return;
            }
        }
    }

    /** A leader that refuses, or whose disk is stuck, may still renew leases. Only a new session starts the wait again. */
    private void checkAnswered(HistoryEvent announced, ToLongFunction<Transfers.Life> acknowledgedUs) {
        String agent = announced.node();
        LongSummaryStatistics answeredUs = new LongSummaryStatistics();
        transfers.update(
                Source.ofAgent(announced),
                announced,
                life -> answeredUs.accept(Math.min(acknowledgedUs.applyAsLong(life), life.endedUs)));
        long endUs = recording.between(agent, "receiver_started", announced.atUs(), answeredUs.getMax()).stream()
                .mapToLong(HistoryEvent::atUs)
                .findFirst()
                .orElse(answeredUs.getMax());
        long sinceUs = announced.atUs();
        for (HistoryEvent session : recording.between(agent, "session_began", announced.atUs(), endUs)) {
            checkWait(agent, sinceUs, session.atUs());
            sinceUs = session.atUs();
        }
        checkWait(agent, sinceUs, endUs);
    }

    private void checkWait(String agent, long sinceUs, long untilUs) {
        for (String deed : DEEDS.keySet()) {
            for (HistoryEvent steered : recording.between(agent, deed, sinceUs + LIMIT_US, untilUs)) {
                if (isLate(steered, sinceUs, steered.number("last_us"), "an announcement that had no answer")) {
                    return;
                }
            }
        }
    }

    private void checkRulesCleared(HistoryEvent lease) {
        List<HistoryEvent> starts = recording.between(lease.node(), "receiver_started", Long.MIN_VALUE, lease.atUs());
        long startUs = starts.isEmpty()
                ? Long.MIN_VALUE
                : starts.get(starts.size() - 1).atUs();
        // The new lease's first table may bear the same time.
        List<HistoryEvent> tables = recording.between(lease.node(), "rules", startUs, lease.atUs() - 1);
        if (!tables.isEmpty() && tables.get(tables.size() - 1).number("held") > 0) {
            findings.violation(Promise.FALLBACK, lease, lease.node() + " kept rules from one lease to the next");
        }
    }

    private boolean isLate(HistoryEvent steered, long sinceUs, long sentUs, String since) {
        long lateUs = sentUs - sinceUs <= LIMIT_US ? 0 : awakeUs(steered, sinceUs, sentUs);
        if (lateUs > LIMIT_US) {
            findings.violation(
                    Promise.FALLBACK, steered, "%s %d ms after %s".formatted(describe(steered), lateUs / 1000, since));
        }
        return lateUs > LIMIT_US;
    }

    static String describe(HistoryEvent deed) {
        return deed.node() + " " + DEEDS.get(deed.name());
    }

    /** The time between two instants, less the sender's own pauses. A packet's sender is its machine, whatever the agent does. */
    private long awakeUs(HistoryEvent deed, long fromUs, long toUs) {
        boolean isPacket = deed.name().equals(MarkedPackets.EVENT);
        return toUs
                - fromUs
                - faults.stream()
                        .filter(fault -> fault.pauses(deed.node()) && !(isPacket && fault.strikesAgentAlone()))
                        .mapToLong(fault -> fault.overlapUs(fromUs, toUs))
                        .sum();
    }
}
