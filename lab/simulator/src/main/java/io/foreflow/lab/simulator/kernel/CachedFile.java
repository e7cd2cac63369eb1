package io.foreflow.lab.simulator.kernel;

import io.foreflow.lab.scenario.Draws;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A file as its host's {@link PageCache} knows it. */
public final class CachedFile {
    final int disk;

    /** Disjoint, and in order. */
    final List<Extent> extents = new ArrayList<>(0);

    /** Where it begins on its disk, from 0 up to 1. */
    final double position;

    final long sizeBytes;
    boolean deleted;

    /** @param key decides its place */
    public CachedFile(int disk, long sizeBytes, long key) {
        this.disk = disk;
        this.sizeBytes = sizeBytes;
        position = new Draws(key, disk).fraction();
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

    /** The first stretch of the range that is absent, as an extent that has not been added. */
    @Nullable
    Extent firstGap(long start, long end) {
        long at = start;
        for (int place = placeAfter(start);
                at < end && place < extents.size() && extents.get(place).start <= at;
                place++) {
            at = extents.get(place).end;
        }
        return at < end ? new Extent(this, at, at + absentBytes(at, end)) : null;
    }

    void add(Extent extent) {
        extents.add(placeAfter(extent.start), extent);
    }

    /** How much of the range an agent has loaded. */
    long loadedBytes(long start, long end) {
        long bytes = 0;
        for (int place = placeAfter(start); place < extents.size() && extents.get(place).start < end; place++) {
            Extent extent = extents.get(place);
            bytes += extent.loaded ? Math.min(end, extent.end) - Math.max(start, extent.start) : 0;
        }
        return bytes;
    }

    /** How much is cached or on its way just before this offset, counted up to a limit. */
    long presentBytesBefore(long offset, long maxBytes) {
        long at = offset;
        for (int place = placeAfter(offset) - 1;
                place >= 0 && offset - at < maxBytes && extents.get(place).end == at;
                place--) {
            at = extents.get(place).start;
        }
        return Math.min(maxBytes, offset - at);
    }

    /** The read that brings this byte, if it is on its way. */
    @Nullable
    DiskRequest requestAt(long offset) {
        int place = placeAfter(offset);
        return place < extents.size() && extents.get(place).start <= offset ? extents.get(place).request : null;
    }
}
