package io.foreflow.agent.admin;

import io.foreflow.agent.measure.ObservedWaits.Summary;
import io.foreflow.common.settings.Size;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;

/** Says from what agents observed whether making them active can pay. Every figure in it was measured. */
final class Verdict {
    /** Less is a trial run of the set-up, and says nothing of the disks. */
    private static final long ENOUGH_BYTES = 100_000_000;
    /** Under this share of its time, a host's waits are not worth a new service. */
    private static final double NOTABLE_SHARE = 0.1;
    /** About what a hard disk gives when it never seeks, which is all that Foreflow can get from one. */
    private static final long SEQUENTIAL_BYTES_PER_SECOND = 120_000_000;

    private Verdict() {}

    /** The last sentence is the verdict. */
    static List<String> of(Map<String, Summary> byHost) {
        long bytes = byHost.values().stream().mapToLong(Summary::observedBytes).sum();
        long encryptedBytes =
                byHost.values().stream().mapToLong(Summary::encryptedBytes).sum();
        List<String> sentences = new ArrayList<>();
        sentences.add(String.format(
                Locale.ROOT, "%d agent(s) observed %s of fetches since they started.", byHost.size(), size(bytes)));
        if (encryptedBytes > 0) {
            sentences.add("Another " + size(encryptedBytes) + " was encrypted, and is not judged here.");
        }
        if (bytes < ENOUGH_BYTES) {
            sentences.add("Verdict: none yet. Run a large job through agents that are in observe mode.");
            return sentences;
        }
        String host = longest(byHost, Summary::diskWaitS);
        Summary disks = Objects.requireNonNull(byHost.get(host));
        long rate = (long) ((double) disks.observedBytes() / disks.disks() / Math.max(disks.diskWaitS(), 1e-3));
        sentences.add(String.format(
                Locale.ROOT,
                "Fetches waited longest for the shuffle service and disks of %s: for %.1f s of the %.1f s that it was in"
                        + " use. On average they waited for up to %d disk(s) at once, and each gave %s a second or more.",
                host,
                disks.diskWaitS(),
                disks.inUseS(),
                disks.disks(),
                size(rate)));
        sentences.add(String.format(
                Locale.ROOT,
                "If that host set the pace, ordering its reads could save at most %.1f s, and less if reducers computed"
                        + " while they waited.",
                disks.diskWaitS()));
        String sender = longest(byHost, Summary::networkWaitS);
        Summary network = Objects.requireNonNull(byHost.get(sender));
        boolean backedUp = network.networkWaitS() >= NOTABLE_SHARE * network.inUseS() && network.networkWaitS() > 0;
        if (backedUp) {
            sentences.add(String.format(
                    Locale.ROOT,
                    "Replies from %s were backed up by the network or their readers for %.1f s. Only switches that are"
                            + " set up for Foreflow's paths can help with that.",
                    sender,
                    network.networkWaitS()));
        }
        if (disks.diskWaitS() < NOTABLE_SHARE * disks.inUseS()) {
            sentences.add("Verdict: do not adopt Foreflow for these disks. Fetches hardly wait for them.");
        } else if (rate >= SEQUENTIAL_BYTES_PER_SECOND) {
            sentences.add("Verdict: do not adopt Foreflow for these disks. They are not slowed by seeks, as with flash"
                    + " or with shuffles that fit in memory.");
        } else {
            sentences.add("Verdict: try active mode, and compare the same job's time. These disks give less than a hard"
                    + " disk that does not seek, unless the service or the processors set the pace.");
        }
        return sentences;
    }

    private static String longest(Map<String, Summary> byHost, ToDoubleFunction<Summary> seconds) {
        return Collections.max(byHost.entrySet(), Map.Entry.comparingByValue(Comparator.comparingDouble(seconds)))
                .getKey();
    }

    private static String size(long bytes) {
        return new Size(bytes).rounded();
    }
}
