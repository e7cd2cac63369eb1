package io.foreflow.adapters.spark;

import java.nio.file.Path;

/** How Spark's block manager spreads files over an executor's directories, by the hash of each file's name. */
record Layout(int directories, int subdirectories) {
    static final int DEFAULT_SUBDIRECTORIES = 64;

    int directoryOf(String fileName) {
        return hash(fileName) % directories;
    }

    Path resolve(Path directory, String fileName) {
        int subdirectory = hash(fileName) / directories % subdirectories;
        return directory.resolve((subdirectory < 16 ? "0" : "") + Integer.toHexString(subdirectory) + "/" + fileName);
    }

    private static int hash(String fileName) {
        int hash = fileName.hashCode();
        return hash == Integer.MIN_VALUE ? 0 : Math.abs(hash);
    }
}
