package io.foreflow.agent.server.pagecache;

import io.foreflow.agent.frameworks.files.RegularFile;

/**
 * Notices when cached shuffles have lost scattered pages to the kernel, as kept heads do under pressure. Each hole costs an
 * operation of the disk, so for a while each piece is dropped and read whole, with one. One thread owns it.
 */
final class Holes {
    /** Of the last 16 pieces. A run's first piece often lacks a little, and its others seldom do. */
    private static final int HOLED_PIECES_MIN = 8;
    /** About a second of a disk's work, which is what a wrong guess costs. */
    private static final int WHOLE_PIECES = 128;

    /** A bit for each of the last 16. */
    private short holedPieces;

    private int wholePiecesLeft;

    /** As {@link Kernel#startReading}. */
    long startReading(RegularFile file, long start, long end, long pieceBytes) {
        long deviceBytes = 0;
        for (long from = start & -Kernel.PAGE_BYTES; from < end; from += pieceBytes) {
            long to = Math.min(end, from + pieceBytes);
            boolean isLong = 2 * (to - from) > pieceBytes;
            if (isLong && wholePiecesLeft > 0) {
                wholePiecesLeft--;
                Kernel.dontNeed(file, from, to);
            }
            long bytes = Kernel.startReading(file, from, to, pieceBytes);
            deviceBytes += bytes;
            if (isLong) {
                count(bytes > 0 && 4 * bytes < to - from);
            }
        }
        return deviceBytes;
    }

    private void count(boolean isHoled) {
        holedPieces = (short) (holedPieces << 1 | (isHoled ? 1 : 0));
        if (Integer.bitCount(holedPieces & 0xffff) >= HOLED_PIECES_MIN) {
            holedPieces = 0;
            wholePiecesLeft = WHOLE_PIECES;
        }
    }
}
