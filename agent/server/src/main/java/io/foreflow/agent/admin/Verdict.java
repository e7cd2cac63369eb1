package io.foreflow.agent.admin;

import static io.foreflow.agent.measure.Observation.NOTABLE_SHARE;

import io.foreflow.agent.measure.Finding;
import io.foreflow.agent.measure.Observation.Summary;
import io.foreflow.common.settings.Size;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** Says from what agents observed whether making them active can pay. Every figure in it was measured. */
final class Verdict {
    /** Less is a trial run of the set-up, and says nothing of the disks. */
    private static final long ENOUGH_BYTES = 100_000_000;

    /** {@code seen} is of one shuffle if that is named, and otherwise the same as {@code whole}. */
    private record Host(String name, Summary whole, Summary seen, Optional<String> shuffle) {
        static Host of(String name, Summary whole) {
            return new Host(name, whole, whole, Optional.empty());
        }

        /** A day of a stream's quick fetches must not hide that the night's batch waits. */
        Host atItsStrongest() {
            return whole.strongestWaited()
                    .filter(waited -> !whole.foundCached() && waited.finding().compareTo(finding()) > 0)
                    .map(waited -> new Host(name, whole, waited.longest(), Optional.of(waited.longestName())))
                    .orElse(this);
        }

        Finding finding() {
            return Finding.of(seen);
        }
    }

    private Verdict() {}

    /** The last sentence is the verdict. */
    static List<String> of(Map<String, Summary> byHost) {
        List<Host> hosts = byHost.entrySet().stream()
                .map(host -> Host.of(host.getKey(), host.getValue()))
                .toList();
        List<String> sentences = new ArrayList<>();
        sentences.add(hosts.size() + " agent(s) observed " + size(sum(hosts, Summary::fetchedBytes))
                + " of fetches since they started. Blocks that tasks read from their own hosts' files are left out.");
        if ((double) sum(hosts, Summary::unknownBytes) > NOTABLE_SHARE * (double) sum(hosts, Summary::fetchedBytes)) {
            sentences.add("So is " + size(sum(hosts, Summary::unknownBytes)) + " that they could not match to files.");
        }
        List<Host> uncounted =
                hosts.stream().filter(host -> !host.seen.uncounted().isEmpty()).toList();
        if (!uncounted.isEmpty()) {
            sentences.add(
                    uncounted.size() + " host(s) are left out, because no block device counts the reads of some of"
                            + " their directories, such as "
                            + uncounted.get(0).seen.uncounted().get(0) + " on "
                            + uncounted.get(0).name + ".");
        }
        List<Host> counted =
                hosts.stream().filter(host -> host.seen.uncounted().isEmpty()).toList();
        if (sum(counted, Summary::fetchedBytes) < ENOUGH_BYTES) {
            sentences.add(
                    sum(hosts, Summary::fetchedBytes) < ENOUGH_BYTES
                            ? "Verdict: none yet. Run a large job while the agents are in observe mode."
                            : "Verdict: none. What the disks read is not known.");
            return sentences;
        }
        Host worst = worstOf(counted);
        sentences.add((counted.size() > 1 ? "The case for Foreflow is strongest on " + worst.name + ". " : "")
                + disksOf(worst));
        networkOf(hosts).ifPresent(sentences::add);
        long untimed = hosts.stream().filter(host -> host.seen.untimed()).count();
        if (untimed > 0) {
            sentences.add(
                    untimed
                            + " host(s) have only the service's log, which shows no waits. There, all reading during fetches counts as a wait, and nothing is known of the network.");
        }
        if (worst.finding().compareTo(Finding.SHORT_READS) >= 0) {
            sentences.add(String.format(
                    Locale.ROOT,
                    "If that host set the pace, ordering its reads could save at most %.1f s, and less if reducers computed"
                            + " while they waited.",
                    worst.whole.diskWaitS()));
        }
        sentences.add("Verdict: " + worst.finding().advice);
        return sentences;
    }

    /** One host's slow disks hold up every job. A host that served next to nothing shows only its other work. */
    private static Host worstOf(List<Host> hosts) {
        double meanBytes = (double) sum(hosts, Summary::fetchedBytes) / hosts.size();
        return hosts.stream()
                .filter(host -> (double) host.seen.fetchedBytes() >= NOTABLE_SHARE * meanBytes)
                .map(Host::atItsStrongest)
                .max(Comparator.comparing(Host::finding).thenComparingDouble(host -> host.seen.diskWaitS()))
                .orElseThrow();
    }

    private static String disksOf(Host host) {
        Summary seen = host.seen;
        return String.format(
                        Locale.ROOT,
                        "While %s served %s, its disks read %s for all their"
                                + " users. Fetches waited for them for at most %.1f s of the %.1f s that it was in use.",
                        host.name,
                        size(seen.fetchedBytes())
                                + host.shuffle
                                        .map(name -> " of shuffle " + name)
                                        .orElse(""),
                        size(seen.readBytes()),
                        seen.diskWaitS(),
                        seen.inUseS())
                + (seen.foundCached()
                        ? " Samples of its shuffles were in memory, so those reads were other work's."
                        : "")
                + (host.finding().compareTo(Finding.NO_WAIT) > 0
                        ? " A disk that was reading gave " + size(seen.diskBytesPerSecond())
                                + " a second, writes included."
                        : "");
    }

    private static Optional<String> networkOf(List<Host> hosts) {
        return hosts.stream()
                .filter(host -> host.seen.networkWaitS() > NOTABLE_SHARE * host.seen.inUseS())
                .max(Comparator.comparingDouble(host -> host.seen.networkWaitS()))
                .map(host -> String.format(
                        Locale.ROOT,
                        "Replies from %s were backed up by the network or their readers for up to %.1f s. Only switches"
                                + " that are set up for Foreflow's paths can help with that.",
                        host.name,
                        host.seen.networkWaitS()));
    }

    private static long sum(List<Host> hosts, ToLongFunction<Summary> bytes) {
        return hosts.stream().map(Host::seen).mapToLong(bytes).sum();
    }

    private static String size(long bytes) {
        return new Size(bytes).rounded();
    }
}
