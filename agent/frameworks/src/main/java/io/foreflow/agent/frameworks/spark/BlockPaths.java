package io.foreflow.agent.frameworks.spark;

import java.nio.file.Path;

/** How Spark's block manager spreads files over an executor's directories, by the hash of each file's name. */
record BlockPaths(int directories, int subdirectories) {
    /** Only a registration gives the true number, and a restarted agent has missed it. */
    static final int DEFAULT_SUBDIRECTORIES = 64;

    static boolean isSubdirectory(String name) {
        return name.length() <= 3 && name.chars().allMatch(c -> Character.digit(c, 16) >= 0);
    }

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
