package io.foreflow.lab.emulator.disk;

import java.nio.file.Path;

/** Some bytes of a file, and the disk that they lie on. */
record Extent(Drive drive, Path file, long offset, long sizeBytes) {
    long end() {
        return offset + sizeBytes;
    }
}
