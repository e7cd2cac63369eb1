package io.foreflow.protocol;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.plan.Guidance;
import io.foreflow.common.plan.Reports;
import io.foreflow.wire.Answer;
import io.foreflow.wire.Endings;
import io.foreflow.wire.FromController;
import io.foreflow.wire.Observation;
import io.foreflow.wire.Resume;
import io.foreflow.wire.ToController;
import io.foreflow.wire.Transfers;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An agent's end of the protocol. It has one report in flight at a time, and whatever is said meanwhile goes into the
 * next. So a slow controller gets fewer and larger reports, and no agent can crowd out the others.
 */
public final class AgentReceiver extends Receiver implements Reports {
    /** Longer than a renewal's period, so that a report of endings alone gets through between two refusals. */
    private static final long RETRY_NANOS = Protocol.RENEWAL_MAX_NANOS;

    /**
     * Counts since the start.
     *
     * @param acknowledged transfers that were still live when a leader acknowledged them
     * @param acknowledgedEnd every transfer below this sequence number is durable, has ended or was dropped
     * @param backlog transfers that await acknowledgement
     * @param dropped transfers that overflowed the backlog
     */
    public record Counts(long acknowledged, long acknowledgedEnd, int backlog, long dropped, long refusals) {}

    private final UnacknowledgedReports backlog = new UnacknowledgedReports();
    private final Guidance guidance;

    private UnacknowledgedReports.@Nullable Offer inFlight;
    private LongConsumer acknowledgements = end -> {};
    private long offeredNanos;
    private boolean announcedSinceFlush;
    /** Since when announcements have waited for a report to carry them. */
    private OptionalLong queuedNanos = OptionalLong.empty();

    private long retryNanos;
    private long acknowledged;
    private long acknowledgedEnd;
    private long refusals;

    public AgentReceiver(int host, Guidance guidance, ReceiverIo surroundings, long nowNanos) {
        super(new NodeId(NodeId.Role.AGENT, host), surroundings, nowNanos);
        this.guidance = guidance;
        this.retryNanos = nowNanos;
    }

    /** Sent by the next {@link #flush}, so that announcements made together travel together. */
    @Override
    public void announce(Transfers transfers) {
        backlog.add(transfers);
        announcedSinceFlush = true;
        long first = transfers.getFirstSequence();
        recordRuns("announced", List.of(List.of(first, first + transfers.getSizeBytesCount())));
    }

    /** Nothing waits for an ending, so it travels with the next announcement or renewal. */
    @Override
    public void ended(Endings endings) {
        backlog.add(endings);
        if (history.isKept()) {
            Object sequences = SequenceRanges.of(endings.getSequenceList()).pairs();
            String cause = lowerCase(endings.getCause());
            history.record("ended", "incarnation", incarnation, "cause", cause, "sequences", sequences);
        }
    }

    @Override
    public void observed(Observation observation) {
        if (status().leased()) {
            send(ToController.newBuilder().setObservation(observation));
        }
    }

    /** Offers what has been announced, if the leader is free to take it. */
    public void flush(long nowNanos) {
        if (announcedSinceFlush && queuedNanos.orElse(nowNanos) - nowNanos >= 0 && status().leased()) {
            queuedNanos = OptionalLong.of(nowNanos);
        }
        announcedSinceFlush = false;
        if (inFlight == null && mayAnnounce(nowNanos) && isLeased(nowNanos)) {
            renewEarly(nowNanos);
            offer(nowNanos);
        }
    }

    /** Tells the listener of each rise of {@link Counts#acknowledgedEnd}. */
    public void onAcknowledged(LongConsumer listener) {
        acknowledgements = listener;
    }

    public Counts counts() {
        return new Counts(acknowledged, acknowledgedEnd, backlog.transfers().size(), backlog.dropped(), refusals);
    }

    @Override
    void resumed(Resume resume, long nowNanos) {
        acknowledgeBelow(resume.getNextSequence());
        guidance.resumed(nowNanos);
        flush(nowNanos);
    }

    @Override
    void guided(FromController message, long nowNanos) {
        switch (message.getBodyCase()) {
            case ASSIGNMENTS -> guidance.assigned(message.getAssignments(), nowNanos);
            case ADVICE -> guidance.advised(message.getAdvice(), nowNanos);
            case ANSWER -> answered(message.getAnswer(), nowNanos);
            default -> {}
        }
    }

    @Override
    void lapsed(long nowNanos) {
        queuedNanos = OptionalLong.empty();
        inFlight = null;
        guidance.lapsed(nowNanos);
    }

    @Override
    void renewing(long nowNanos) {
        if (backlog.transfers().size() == 0) {
            queuedNanos = OptionalLong.empty();
        }
        if (inFlight == null && (mayAnnounce(nowNanos) || backlog.hasEndings())) {
            offer(nowNanos);
        }
    }

    /**
     * A leader whose disk or planner is slow can still renew leases, so its answers are timed as well. The wait behind an
     * earlier report counts, or two slow answers in a row would keep guidance for two leases.
     */
    @Override
    long patienceNanos(long nowNanos) {
        if (inFlight == null && queuedNanos.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long waitedNanos =
                Math.max(inFlight == null ? 0 : nowNanos - offeredNanos, nowNanos - queuedNanos.orElse(nowNanos));
        return safeguards.leaseNanos() - waitedNanos;
    }

    private boolean mayAnnounce(long nowNanos) {
        return backlog.transfers().size() > 0 && nowNanos - retryNanos >= 0;
    }

    private void offer(long nowNanos) {
        boolean announcing = mayAnnounce(nowNanos);
        UnacknowledgedReports.Offer offer = backlog.offer(announcing);
        inFlight = offer;
        offeredNanos = nowNanos;
        if (announcing) {
            offeredNanos = queuedNanos.orElse(nowNanos);
            queuedNanos = OptionalLong.empty();
        }
        send(ToController.newBuilder().setReport(offer.report()));
    }

    private void answered(Answer answer, long nowNanos) {
        UnacknowledgedReports.Offer offer = inFlight;
        if (offer == null) {
            throw new IllegalStateException("an answer came with no report in flight");
        }
        inFlight = null;
        if (answer == Answer.ACKNOWLEDGED) {
            acknowledgeBelow(offer.endSequence());
            backlog.forgetEndings(offer);
            flush(nowNanos);
        } else {
            refusals++;
            retryNanos = nowNanos + RETRY_NANOS;
            // The next offer may have to wait behind a report of endings, and that wait counts too.
            queuedNanos = backlog.transfers().size() > 0 ? OptionalLong.of(retryNanos) : OptionalLong.empty();
            history.record("report_refused", "term", heldTerm());
        }
    }

    private void acknowledgeBelow(long endSequence) {
        TransferTable transfers = backlog.transfers();
        if (history.isKept()) {
            recordRuns("acknowledged", transfers.runsBelow(endSequence).pairs());
        }
        int before = transfers.size();
        transfers.removeBelow(endSequence);
        acknowledged += before - transfers.size();
        if (endSequence > acknowledgedEnd) {
            acknowledgedEnd = endSequence;
            acknowledgements.accept(endSequence);
        }
    }

    private void recordRuns(String event, List<List<Long>> sequences) {
        if (!sequences.isEmpty()) {
            history.record(event, "incarnation", incarnation, "term", heldTerm(), "sequences", sequences);
        }
    }
}
