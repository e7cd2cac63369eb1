package io.foreflow.agent.frameworks.files;

import java.nio.file.Path;

/** One of a map output's two files, as it was found. They are often on different disks. */
public sealed interface Part {
    enum Kind {
        INDEX,
        DATA
    }

    /** It is old if it is known to have been there before the watch began. */
    record Index(Offsets offsets, boolean old, Data place) implements Part {}

    record Data(int disk, Path directory) implements Part {}
}
