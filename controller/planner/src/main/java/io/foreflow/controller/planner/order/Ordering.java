package io.foreflow.controller.planner.order;

import io.foreflow.controller.planner.demand.DiskReadings;
import io.foreflow.controller.planner.demand.ReducerState;
import io.foreflow.controller.planner.demand.ShuffleState;
import io.foreflow.controller.planner.paths.FlatTopology;
import java.util.List;

/**
 * Gives each shuffle and reducer a slack: roughly, the seconds that it can wait without ending its job or the night
 * later. The least slack goes first, at every disk and on every link.
 *
 * <p>Shuffles start out smallest first. Three things then overtake: a reducer that is long for its job or for the night,
 * a reducer whose end frees a slot on a full host, and a shuffle that a critical disk is idling for.
 */
public final class Ordering {
    /** Reducers seldom get their best rate, so they are hurried before they are strictly late. */
    private static final double JOB_MARGIN = 1.5;

    private static final double NIGHT_MARGIN = 2;

    // What is late keeps a little slack, so that far smaller jobs, which cost it next to nothing, still pass it.
    private static final double JOB_SLACK_MIN = 0.1;
    private static final double NIGHT_SLACK_MIN = 0.03;
    /** How steeply that remainder falls as a reducer gets later, so that the latest of many comes first. */
    private static final double NIGHT_POWER = 4;

    /** A reducer counts as up to this many times longer for sharing its host's link. */
    private static final double SHARED_MAX = 4;
    /** Of the average host's load. Where all links are alike, hurrying their reducers would only undo the order. */
    private static final double CROWDED_FACTOR = 1.75;
    /** Of the slack that a shuffle would have if no disk were idling for it. */
    private static final double FEEDER_SLACK = 0.2;

    /** Of its slack otherwise, so that a shuffle on the night's critical path passes other jobs' lifted reducers. */
    private static final double CRITICAL_SLACK = 0.03;
    /** A shuffle with more than this part of all bytes ahead of it would only undo the order by passing them. */
    private static final double CRITICAL_AHEAD_MAX = 0.5;

    /** A reducer gets a row of its own in the plan only if it is this far ahead of its shuffle. */
    private static final double LIFT_MIN = 0.7;
    /** A reducer is read ahead for when it needs this part of its shuffle's time, and a few seconds at least. */
    private static final double STAGE_SHARE = 0.6;

    private static final double STAGE_MIN_SECONDS = 2;

    private final SlotQueues slotQueues = new SlotQueues();
    private final DiskReadings disks;
    private final boolean brakes;
    private double bytesPerSecond;

    public Ordering(FlatTopology layout, DiskReadings disks, boolean brakes) {
        this.brakes = brakes;
        this.disks = disks;
        bytesPerSecond = layout.nicBytesPerSecond;
    }

    /** Takes the shuffles as {@link Precedence} lines them up, and fills the empty backlog as it goes. */
    public void rank(List<ShuffleState> order, Backlog backlog, long nowNanos) {
        double totalBytes = 0;
        for (ShuffleState shuffle : order) {
            shuffle.finishSeconds = backlog.add(shuffle);

            totalBytes += (double) shuffle.remainingBytes;
        }
        double nightSeconds = backlog.longestSeconds();
        if (totalBytes > 0 && nightSeconds > 0) {
            bytesPerSecond = totalBytes / nightSeconds;
        }
        double bytesAhead = 0;
        for (ShuffleState shuffle : order) {
            shuffle.isCritical &= bytesAhead < CRITICAL_AHEAD_MAX * totalBytes;
            bytesAhead += (double) shuffle.remainingBytes;
            Supply supply = Supply.of(shuffle, backlog, disks);
            shuffle.braked = brakes && supply.braked();
            // Small blocks keep their place before the feeders: their many reducers hold slots, and none can be
            // hurried.
            boolean hurried = supply.feeder() || shuffle.isMostlySmallBlocks();
            shuffle.slackSeconds = (hurried ? FEEDER_SLACK : 1) * bytesAhead / bytesPerSecond;
            for (ReducerState reducer : shuffle.reducers.values()) {
                hurry(reducer, backlog, brakes && supply.stopped());
            }
        }
        slotQueues.hurry(order, backlog, nowNanos);
        for (ShuffleState shuffle : order) {
            double share = shuffle.isCritical ? CRITICAL_SLACK : 1;
            shuffle.slackSeconds *= share;
            for (ReducerState reducer : shuffle.reducers.values()) {
                reducer.slackSeconds *= reducer.holdsUpCritical ? CRITICAL_SLACK : share;
                reducer.lifted = reducer.slackSeconds < LIFT_MIN * shuffle.slackSeconds;
            }
        }
    }

    private static void hurry(ReducerState reducer, Backlog backlog, boolean isStopped) {
        double seconds = backlog.seconds(reducer);
        double nightSeconds = backlog.longestSeconds();
        double linkSeconds = backlog.receiveSeconds[reducer.host];
        double sharedSeconds = linkSeconds < CROWDED_FACTOR * backlog.meanReceiveSeconds
                ? seconds
                : Math.max(seconds, Math.min(SHARED_MAX * seconds, linkSeconds));
        ShuffleState shuffle = reducer.shuffle;
        double ofJob = JOB_MARGIN * seconds / shuffle.finishSeconds;
        double allowedSeconds = shuffle.isInformed() ? shuffle.nightSeconds - shuffle.tailSeconds : nightSeconds;
        double ofNight = NIGHT_MARGIN * sharedSeconds / Math.max(1e-3, allowedSeconds);
        reducer.slackSeconds = Math.min(
                shuffle.slackSeconds * Math.max(JOB_SLACK_MIN / (1 + ofJob), 1 - ofJob),
                nightSeconds * Math.max(NIGHT_SLACK_MIN / Math.pow(Math.max(1, ofNight), NIGHT_POWER), 1 - ofNight));
        reducer.braked = ofNight < 1 && isStopped;
        reducer.critical = seconds > Math.max(STAGE_MIN_SECONDS, STAGE_SHARE * shuffle.finishSeconds);
    }
}
