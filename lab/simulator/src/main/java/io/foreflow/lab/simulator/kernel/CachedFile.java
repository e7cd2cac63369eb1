package io.foreflow.lab.simulator.kernel;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A file as its host's {@link PageCache} knows it. */
public final class CachedFile {
    final int disk;

    /** Disjoint, and in order. */
    final List<Extent> extents = new ArrayList<>(0);

    boolean deleted;

    public CachedFile(int disk) {
        this.disk = disk;
    }

    /** The place of the first extent that ends after this offset. */
    int placeAfter(long offset) {
        int low = 0;
        int high = extents.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (extents.get(middle).end <= offset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** How much of the range's beginning is in memory. */
    long residentBytes(long start, long end) {
        long at = start;
        for (int place = placeAfter(start); at < end && place < extents.size(); place++) {
            Extent extent = extents.get(place);
            if (extent.start > at || extent.request != null) {
                break;
            }
            at = extent.end;
        }
        return Math.min(at, end) - start;
    }

    /** How much of the range's beginning is neither in memory nor on its way there. */
    long absentBytes(long start, long end) {
        int place = placeAfter(start);
        return Math.max(0, (place < extents.size() ? Math.min(end, extents.get(place).start) : end) - start);
    }

    /** The read that brings this byte, if it is on its way. */
    @Nullable
    DiskRequest requestAt(long offset) {
        int place = placeAfter(offset);
        return place < extents.size() && extents.get(place).start <= offset ? extents.get(place).request : null;
    }
}
