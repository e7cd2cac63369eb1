package io.foreflow.lab.emulator.disk;

import java.nio.file.Path;

/** Where a block lies. */
record Extent(Drive drive, Path file, long offset, long sizeBytes) {}
