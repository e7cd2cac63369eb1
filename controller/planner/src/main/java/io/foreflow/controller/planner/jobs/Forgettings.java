package io.foreflow.controller.planner.jobs;

import io.foreflow.common.model.PodApplication;
import io.foreflow.common.model.Shuffle;
import io.foreflow.wire.Forgetting;
import io.foreflow.wire.JobRun;
import it.unimi.dsi.fastutil.ints.IntAVLTreeSet;
import it.unimi.dsi.fastutil.ints.IntSortedSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Orders to forget, indexed so that a run is tested only against those whose pattern begins as its name or id does. */
final class Forgettings {
    /** An order with no pattern, and its places in the index. */
    private static final int ORDER_HEAP_BYTES = 500;

    private static final int CHARACTER_HEAP_BYTES = 4;
    private static final int START_HEAP_BYTES = 16;

    private static final Pattern WILDCARD =
            Pattern.compile("\\*$|" + NumberedName.MASK + "|" + NumberedName.WEEKDAY_MASK);

    private final Set<Forgetting> orders = new LinkedHashSet<>();
    private final Map<String, List<Forgetting>> byPrefix = new HashMap<>();
    private final IntSortedSet prefixLengths = new IntAVLTreeSet();
    private long heapBytes;

    /** Keeps each of them, though a later one may cover it. */
    Forgettings(List<Forgetting> orders) {
        orders.forEach(this::add);
    }

    static long heapBytesOf(Forgetting order) {
        return ORDER_HEAP_BYTES
                + (long) CHARACTER_HEAP_BYTES * order.getPattern().length()
                + (long) START_HEAP_BYTES * order.getAlsoStartMillisCount();
    }

    static boolean covers(Forgetting order, JobRun run) {
        return coversStart(order, run.getStartMillis()) && JobNames.matchesStored(order.getPattern(), run);
    }

    /** The oldest first. */
    List<Forgetting> all() {
        return List.copyOf(orders);
    }

    long heapBytes() {
        return heapBytes;
    }

    /** Adds an order in place of those that say no more than it does. */
    void put(Forgetting order) {
        replacedBy(order).forEach(this::remove);
        add(order);
    }

    List<Forgetting> replacedBy(Forgetting order) {
        return givenWith(JobNames.fromStored(order.getPattern())).stream()
                .filter(earlier -> earlier.getPattern().equals(order.getPattern())
                        && earlier.getUntilMillis() <= order.getUntilMillis()
                        && earlier.getAlsoStartMillisList().stream().allMatch(start -> coversStart(order, start)))
                .toList();
    }

    /** Takes the pattern as the operator typed it. */
    void lift(String pattern) {
        givenWith(pattern).forEach(this::remove);
    }

    /** Drops those that cover no start from this time on. */
    void dropBefore(long millis) {
        all().stream()
                .filter(order -> order.getUntilMillis() < millis
                        && order.getAlsoStartMillisList().stream().allMatch(start -> start < millis))
                .forEach(this::remove);
    }

    /** Takes the pattern as the operator typed it. */
    List<Forgetting> givenWith(String pattern) {
        return byPrefix.getOrDefault(prefixOf(pattern), List.of()).stream()
                .filter(order -> JobNames.fromStored(order.getPattern()).equals(pattern))
                .toList();
    }

    List<Forgetting> covering(JobRun run) {
        Set<Forgetting> found = new LinkedHashSet<>();
        String name = run.getName();
        // A job also answers to its tags, as "etl [sales/load]" does to "sales/load".
        String tags = name.endsWith("]") ? name.substring(name.lastIndexOf(" [") + 2) : name;
        for (String text : List.of(name, tags, run.getId())) {
            prefixLengths.headSet(text.length() + 1).forEach((int length) -> {
                for (Forgetting order : byPrefix.getOrDefault(text.substring(0, length), List.of())) {
                    if (covers(order, run)) {
                        found.add(order);
                    }
                }
            });
        }
        return List.copyOf(found);
    }

    private void add(Forgetting order) {
        if (orders.add(order)) {
            heapBytes += heapBytesOf(order);
            prefixesOf(order).forEach(prefix -> {
                byPrefix.computeIfAbsent(prefix, unused -> new ArrayList<>(1)).add(order);
                prefixLengths.add(prefix.length());
            });
        }
    }

    private void remove(Forgetting order) {
        orders.remove(order);
        heapBytes -= heapBytesOf(order);
        prefixesOf(order)
                .forEach(prefix -> byPrefix.computeIfPresent(prefix, (unused, alike) -> {
                    alike.remove(order);
                    return alike.isEmpty() ? null : alike;
                }));
    }

    /** The name, the tags or the id of any run that it covers begins with one of these. */
    private static Stream<String> prefixesOf(Forgetting order) {
        String pattern = JobNames.fromStored(order.getPattern());
        return Stream.of(pattern, Shuffle.listedId(pattern), PodApplication.idIn(pattern))
                .map(Forgettings::prefixOf)
                .distinct();
    }

    private static String prefixOf(String pattern) {
        return WILDCARD.split(pattern, 2)[0];
    }

    private static boolean coversStart(Forgetting order, long startMillis) {
        return startMillis <= order.getUntilMillis()
                || Collections.binarySearch(order.getAlsoStartMillisList(), startMillis) >= 0;
    }
}
