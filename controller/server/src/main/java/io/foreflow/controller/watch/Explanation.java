package io.foreflow.controller.watch;

import static io.foreflow.controller.watch.Words.bytes;
import static io.foreflow.controller.watch.Words.percent;
import static io.foreflow.controller.watch.Words.seconds;
import static io.foreflow.controller.watch.Words.some;

import io.foreflow.common.status.Traffic;
import io.foreflow.common.status.Waits;
import io.foreflow.controller.watch.Measured.Open;
import io.foreflow.controller.watch.Measured.Place;
import io.foreflow.controller.watch.ShuffleStory.State;
import java.util.ArrayList;
import java.util.List;

/**
 * Puts one shuffle's measurements into words. Every sentence rests on something that an agent counted or timed, and what
 * is inferred says so.
 *
 * @param neighbours other shuffles that its slowest disk's host was serving at the same time
 * @param knowsLinks whether this leader has watched the uplinks since the first fetch
 * @param cutOffRacks its racks that have no working uplink now
 * @param unheardHosts those whose measurements of that time may not have reached this leader
 * @param unreadableHosts those whose agents could not read their servers' files at that time
 * @param rewritingHosts those at which it was deleted and written again
 * @param leavesOutEarlierRun whether its job was taken to have run again, though no source said so
 * @param reportMillis the time between two reports of an agent
 */
record Explanation(
        Measured shuffle,
        List<String> neighbours,
        List<DiskFault> diskFaults,
        boolean knowsLinks,
        List<LinkFaults.Fault> linkFaults,
        List<String> cutOffRacks,
        List<String> unheardHosts,
        List<String> unreadableHosts,
        List<String> rewritingHosts,
        boolean leavesOutEarlierRun,
        long reportMillis,
        long nowMillis) {
    /** Beyond the time between two reports of an agent. */
    private static final long QUIET_MILLIS = 1500;

    /** A MapReduce reducer takes seconds from its launch to its first request. */
    private static final long STARTING_MILLIS = 15_000;

    /** A place where reducers waited less than this, in all, is not worth naming. */
    private static final double NOTABLE_SECONDS = 1;

    /** More than either of two equal receivers has. */
    private static final double MOST_SHARE = 0.67;

    static State stateOf(Measured shuffle, long reportMillis, long nowMillis) {
        boolean deleted = shuffle.writtenBytes() > 0 && shuffle.outputs() == 0;
        if (shuffle.firstFetchMillis() == 0) {
            if (!deleted && shuffle.reducersStarted() == 0) {
                return State.NOT_STARTED;
            }
            return !deleted && nowMillis - shuffle.firstReducerMillis() < STARTING_MILLIS
                    ? State.STARTING
                    : State.NOT_MANAGED;
        } else if (shuffle.open().total() > 0) {
            return State.FETCHING;
        } else if (deleted) {
            // Bytes sent prove nothing: blocks may be fetched twice, and maps may have more to write.
            return State.FINISHED;
        }
        return nowMillis - shuffle.lastFetchMillis() < reportMillis + QUIET_MILLIS ? State.FETCHING : State.IDLE;
    }

    State state() {
        return stateOf(shuffle, reportMillis, nowMillis);
    }

    String summary() {
        State state = state();
        if (!cutOffRacks.isEmpty() && state != State.FINISHED && state != State.NOT_STARTED) {
            return "cut off: every uplink of " + some(cutOffRacks) + " is down";
        } else if (!unreadableHosts.isEmpty() && (state == State.STARTING || state == State.NOT_MANAGED)) {
            return "no fetch recognised: shuffle files cannot be read on " + some(unreadableHosts);
        }
        return switch (state) {
            case NOT_STARTED -> "no reducer has started";
            case STARTING -> "reducers have started, and no fetch has been seen yet";
            case NOT_MANAGED ->
                shuffle.passedThrough()
                        ? "not managed: pass-through"
                        : (shuffle.loadedBytes() > 0 ? "only read ahead" : "not managed")
                                + ": no fetch reached an agent";
            case FETCHING -> describe(shuffle.open());
            case IDLE -> "no fetch for " + seconds((nowMillis - shuffle.lastFetchMillis()) / 1e3);
            case FINISHED -> "finished";
        };
    }

    List<String> sentences() {
        List<String> sentences = new ArrayList<>(findings());
        if (!unreadableHosts.isEmpty()) {
            sentences.add("The agent on " + some(unreadableHosts)
                    + " could not read the shuffle server's files, so any fetches there went unmanaged and are not counted"
                    + " here. Run it as the server's user, which 'foreflow doctor' names.");
        }
        if (leavesOutEarlierRun) {
            sentences.add(
                    "Under this id all files were once deleted and shuffles written anew, as when a job reuses its id or"
                            + " loses all its executors. What came before that is left out.");
        }
        if (!rewritingHosts.isEmpty()) {
            sentences.add(
                    "On " + some(rewritingHosts) + " it was deleted and written again, as when executors are lost or a"
                            + " job reuses its id. The fetches of each time are added up.");
        }
        if (!unheardHosts.isEmpty()) {
            sentences.add(
                    "Whatever " + some(unheardHosts)
                            + " served may be missing here, since the agent there is away, has been away, had only just started, was killed, or has restarted without its state.");
        }
        return sentences;
    }

    private List<String> findings() {
        if (shuffle.firstFetchMillis() == 0) {
            String ahead = shuffle.loadedBytes() == 0
                    ? ""
                    : ", and Foreflow read " + bytes(shuffle.loadedBytes()) + " ahead for its reducers";
            return List.of("Its maps wrote " + bytes(shuffle.writtenBytes()) + ahead + ".", whyUnseen());
        }
        List<String> sentences = new ArrayList<>();
        Traffic traffic = shuffle.traffic();
        String span = seconds(Measured.fetchingSeconds(List.of(shuffle)));
        if (traffic.encryptedBytes() > 0) {
            sentences.add("Agents passed on " + bytes(traffic.encryptedBytes()) + " over encrypted connections in "
                    + span + ". They cannot see those requests, so none was held or put in order.");
            sentences.add(waits(
                    "The connections waited for answers for ",
                    "Tasks share connections, so their own wait may differ."));
            return sentences;
        }
        sentences.add("Its maps wrote " + bytes(shuffle.writtenBytes()) + ", and " + bytes(traffic.totalBytes())
                + " was fetched in " + span + "."
                + (state() != State.FETCHING
                                && !shuffle.passedThrough()
                                && traffic.totalBytes() < shuffle.writtenBytes()
                        ? " Blocks that a task reads from its own host's files need no fetch."
                        : ""));
        if (shuffle.passedThrough()) {
            sentences.add(
                    "Agents were in pass-through mode for part of its life, and may not have counted the fetches of that time.");
        }
        long untimedBytes = shuffle.waits().untimedBytes();
        if (untimedBytes == 0 || untimedBytes < traffic.totalBytes()) {
            sentences.add(
                    waits(
                            "Agents timed open fetches for ",
                            "A task may compute meanwhile, and its time to connect, or until a busy server reads its call, is not counted."));
        }
        if (untimedBytes > 0) {
            sentences.add("No wait was measured for " + bytes(untimedBytes)
                    + " of it, which agents know only from their services' logs.");
        }
        if (shuffle.waits().sendingS() > shuffle.waits().totalS() / 2) {
            addNetwork(sentences);
            addDisks(sentences);
        } else {
            addDisks(sentences);
            addNetwork(sentences);
        }
        if (traffic.observedBytes() > 0) {
            sentences.add(
                    "Not managed: agents only observed " + bytes(traffic.observedBytes())
                            + " of it, because they were not in active mode. Tasks can have waited far longer for that than agents timed,"
                            + " since a server that is waiting for its disk leaves their calls unread. Spark's Fetch Wait Time has the whole wait.");
        }
        if (traffic.managedBytes() > 0) {
            sentences.add("Foreflow scheduled " + bytes(traffic.managedBytes()) + " of it, and had read "
                    + bytes(shuffle.readAheadBytes()) + " of that ahead ("
                    + percent((double) shuffle.readAheadBytes() / (double) traffic.managedBytes()) + ").");
        }
        return sentences;
    }

    private void addDisks(List<String> sentences) {
        addPlaces(sentences, "They waited the longest for blocks on ", shuffle.slowestDisks());
        if (!neighbours.isEmpty() && shuffle.slowestDisks().get(0).seconds() >= NOTABLE_SECONDS) {
            sentences.add("The first one's host was also serving " + some(neighbours) + ".");
        }
        if (!diskFaults.isEmpty()) {
            sentences.add("The disk "
                    + some(diskFaults.stream().map(DiskFault::describe).toList()) + ".");
        } else if (shuffle.slowestDisks().stream().anyMatch(disk -> disk.seconds() >= NOTABLE_SECONDS)) {
            sentences.add("No agent has found those disks at fault.");
        }
    }

    private void addNetwork(List<String> sentences) {
        if (!linkFaults.isEmpty()) {
            sentences.add("Meanwhile the switches' counters showed " + some(linkFaults) + ".");
        }
        if (!knowsLinks && shuffle.waits().totalS() >= NOTABLE_SECONDS) {
            sentences.add(
                    "This leader took over after the first fetch, and cannot tell whether an uplink was weak until then.");
        }
        double mostS = Math.max(NOTABLE_SECONDS, MOST_SHARE * shuffle.waits().sendingS());
        shuffle.slowestReceivers().stream()
                .filter(receiver -> receiver.seconds() >= mostS)
                .forEach(receiver ->
                        sentences.add("Of the time backed up, " + seconds(receiver.seconds()) + " was on the way to "
                                + receiver.name() + ", so that host's own link or its tasks may set the pace."));
        addPlaces(sentences, "Answers backed up the longest at: ", shuffle.slowestSenders());
    }

    private String whyUnseen() {
        if (shuffle.passedThrough()) {
            return "Not managed: agents were in pass-through mode, in which they do not look at fetches.";
        } else if (!unreadableHosts.isEmpty()) {
            return "No agent has recognised a fetch of it.";
        } else if (state() == State.STARTING) {
            return "Its reducers have only just started, and no fetch has reached an agent yet.";
        } else if (state() == State.NOT_STARTED) {
            return "No fetch has reached an agent, and no log shows a reducer. Its maps are still running, its reducers"
                    + " wait for task slots, or its shuffle servers have no hook.";
        }
        return (shuffle.loadedBytes() > 0 ? "Only read ahead: " : "Not managed: ")
                + (shuffle.reducersStarted() > 0
                        ? shuffle.reducersStarted() + " reducers started"
                        : "its files are gone")
                + ", and no fetch reached an agent. Its shuffle servers have no hook, or its tasks read only their own hosts' files.";
    }

    private String waits(String lead, String caveat) {
        Waits waits = shuffle.waits();
        return lead + seconds(waits.totalS()) + " in all: " + seconds(waits.heldS()) + " held by Foreflow, "
                + seconds(waits.readingS()) + " with the shuffle service and its disks, and "
                + seconds(waits.sendingS())
                + " backed up by the network or the reader. " + caveat;
    }

    private static void addPlaces(List<String> sentences, String lead, List<Place> places) {
        List<String> notable = places.stream()
                .filter(place -> place.seconds() >= NOTABLE_SECONDS)
                .map(place -> place.name() + " (" + seconds(place.seconds()) + ")")
                .toList();
        if (!notable.isEmpty()) {
            sentences.add(lead + some(notable) + ".");
        }
    }

    private static String describe(Open open) {
        if (open.total() == 0) {
            return "fetching";
        }
        int most = Math.max(open.held(), Math.max(open.reading(), open.sending()));
        String what = most == open.sending()
                ? "backed up by the network or the reader"
                : most == open.reading() ? "being read" : "held by Foreflow";
        return "fetching: " + most + " of " + open.total() + " " + what + ", most at " + open.busiestHost();
    }
}
