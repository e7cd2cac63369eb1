package io.foreflow.agent.tables;

import io.foreflow.agent.scheduler.scans.DiskScans;
import io.foreflow.hook.protocol.BlockCall;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;

/**
 * Predicts which short ranges of a block a task will read next. A scan's tasks read the same columns of each file, one range after
 * another, and files of one table and size have their columns in about the same places. So a task whose first reads are like those
 * of an earlier task of its executor is expected to go on as that one did. Long ranges gained nothing: see
 * journal/what-scans-wait-for.md. The event loop owns this.
 */
final class ReadPatterns {
    record Range(long start, long end) {
        long bytes() {
            return end - start;
        }
    }

    // Together these bound it to about 1.5 MB. Names are kept only as hashes, since a hook may send long ones.
    private static final int CLIENTS_MAX = 64;
    private static final int VISITS_PER_CLIENT_MAX = 32;
    private static final int READS_PER_VISIT_MAX = 16;

    /** What one prediction may come to. Its reads take no turn at the disk. */
    private static final long PREDICTED_BYTES_MAX = 8 << 20;

    /** A visit with no read for this long is over. */
    private static final long OVER_NANOS = 5_000_000_000L;

    /** One that has been quiet for less may still go on, so an older one is asked what follows. */
    private static final long QUIET_NANOS = 1_500_000_000L;

    /** A later stage may begin alike, and read other columns. */
    private static final long FORGOTTEN_NANOS = 60_000_000_000L;

    /** By how much the sizes of like blocks may differ, and the lengths of like reads. */
    private static final double SIZE_TOLERANCE = 0.12;

    /** By how much like reads' offsets may differ, once they are scaled to the block's size. */
    private static final double OFFSET_TOLERANCE = 0.02;

    private static final long OFFSET_SLACK_BYTES = 32 << 10;
    private static final long SIZE_SLACK_BYTES = 4 << 10;

    /** Reading across a shorter gap takes less time than a seek. */
    private static final long GAP_BYTES = 512 << 10;

    /** One task's reads of one block, without those of its footer. */
    private static final class Visit {
        final int fileHash;
        final long fileBytes;
        final List<Range> reads = new ArrayList<>();
        long lastNanos;
        boolean isPredicted;

        Visit(BlockCall call) {
            fileHash = call.file.hashCode();
            fileBytes = call.fileBytes;
        }
    }

    /** The clients that have read longest ago come first, and each one's newest visit. */
    private final Int2ObjectLinkedOpenHashMap<Deque<Visit>> visitsByClient = new Int2ObjectLinkedOpenHashMap<>();

    /** Notes a read that begins, and returns those that are expected to follow it. A visit gets one prediction at most. */
    List<Range> after(BlockCall read, long nowNanos) {
        Deque<Visit> visits = visitsOf(read.client.hashCode());
        if (read.start >= BlockCall.footerStart(read.fileBytes)) {
            if (BlockCall.footerStart(read.fileBytes) > 0) {
                begin(visits, read).lastNanos = nowNanos;
            }
            return List.of();
        }
        Visit visit = visits.stream()
                .filter(each -> each.fileHash == read.file.hashCode() && nowNanos - each.lastNanos < OVER_NANOS)
                .findFirst()
                .orElseGet(() -> begin(visits, read));
        visit.lastNanos = nowNanos;
        if (visit.reads.size() == READS_PER_VISIT_MAX) {
            return List.of();
        }
        // A stream asks for all the rest, and may want only a dictionary.
        visit.reads.add(new Range(read.start, read.end == read.fileBytes ? read.start + 1 : read.end));
        if (visit.isPredicted) {
            return List.of();
        }
        for (Visit earlier : visits) {
            if (earlier != visit && nowNanos - earlier.lastNanos < FORGOTTEN_NANOS && beginsAlike(earlier, visit)) {
                if (earlier.reads.size() > visit.reads.size()) {
                    visit.isPredicted = true;
                    return rest(earlier, visit);
                } else if (nowNanos - earlier.lastNanos > QUIET_NANOS) {
                    break;
                }
            }
        }
        return List.of();
    }

    private Deque<Visit> visitsOf(int client) {
        Deque<Visit> visits = visitsByClient.getAndMoveToLast(client);
        if (visits == null) {
            visits = new ArrayDeque<>();
            visitsByClient.put(client, visits);
            if (visitsByClient.size() > CLIENTS_MAX) {
                visitsByClient.removeFirst();
            }
        }
        return visits;
    }

    private static Visit begin(Deque<Visit> visits, BlockCall read) {
        if (visits.size() == VISITS_PER_CLIENT_MAX) {
            visits.removeLast();
        }
        visits.addFirst(new Visit(read));
        return visits.getFirst();
    }

    private static boolean beginsAlike(Visit earlier, Visit visit) {
        double scale = (double) visit.fileBytes / (double) earlier.fileBytes;
        boolean isAlike = Math.abs(scale - 1) <= SIZE_TOLERANCE && earlier.reads.size() >= visit.reads.size();
        for (int i = 0; isAlike && i < visit.reads.size(); i++) {
            Range then = earlier.reads.get(i);
            Range now = visit.reads.get(i);
            isAlike = Math.abs(scale * then.start - now.start) <= OFFSET_TOLERANCE * now.start + OFFSET_SLACK_BYTES
                    && Math.abs(scale * then.bytes() - now.bytes()) <= SIZE_TOLERANCE * now.bytes() + SIZE_SLACK_BYTES;
        }
        return isAlike;
    }

    /** The earlier visit's short reads up to its next long one, in this block's places. */
    private static List<Range> rest(Visit earlier, Visit visit) {
        double scale = (double) visit.fileBytes / (double) earlier.fileBytes;
        List<Range> done = earlier.reads.subList(0, visit.reads.size());
        List<Range> next = earlier.reads.stream()
                .filter(read -> done.stream().noneMatch(each -> each.start <= read.start && read.end <= each.end))
                .takeWhile(read -> read.bytes() <= DiskScans.SHORT_BYTES_MAX)
                .sorted(Comparator.comparingLong(Range::start))
                .toList();
        Range current = visit.reads.get(visit.reads.size() - 1);
        Deque<Range> merged = new ArrayDeque<>();
        long leftBytes = PREDICTED_BYTES_MAX;
        for (Range read : next) {
            long start = Math.max(0, (long) (scale * read.start * (1 - OFFSET_TOLERANCE)) - OFFSET_SLACK_BYTES);
            long end = Math.min(
                    BlockCall.footerStart(visit.fileBytes),
                    (long) (scale * read.end * (1 + OFFSET_TOLERANCE)) + OFFSET_SLACK_BYTES);
            Range before = merged.isEmpty() ? current : merged.getLast();
            boolean follows = before.start <= start && start <= before.end + GAP_BYTES;
            Range range = new Range(follows ? before.end : start, end);
            if (range.bytes() > leftBytes) {
                break;
            } else if (range.bytes() > 0) {
                leftBytes -= range.bytes();
                merged.add(follows && !merged.isEmpty() ? new Range(merged.removeLast().start, end) : range);
            }
        }
        return List.copyOf(merged);
    }
}
