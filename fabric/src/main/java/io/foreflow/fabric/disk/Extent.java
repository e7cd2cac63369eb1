package io.foreflow.fabric.disk;

import java.nio.file.Path;

/** Where a block lies. */
record Extent(Drive drive, Path file, long offset, long sizeBytes) {}
