package io.foreflow.agent.frameworks.spark;

import java.math.BigInteger;
import java.nio.file.Path;

/**
 * How Spark's block manager spreads files over an executor's directories, by the hash of each file's name.
 *
 * @param evidence a multiple of the true number of subdirectories, or 0 while there is no evidence
 */
record BlockDirectories(int directories, int subdirectories, int evidence) {
    static final int DEFAULT_SUBDIRECTORIES = 64;

    /** Only a registration gives the number of subdirectories, and a restarted agent has missed it. */
    static BlockDirectories assumed(int directories) {
        return new BlockDirectories(directories, DEFAULT_SUBDIRECTORIES, 0);
    }

    static BlockDirectories registered(int directories, int subdirectories) {
        return new BlockDirectories(directories, subdirectories, subdirectories);
    }

    int directoryOf(String fileName) {
        return hash(fileName) % directories;
    }

    Path resolve(Path directory, String fileName) {
        int subdirectory = hash(fileName) / directories % subdirectories;
        return directory.resolve((subdirectory < 16 ? "0" : "") + Integer.toHexString(subdirectory) + "/" + fileName);
    }

    /**
     * A layout that puts this file where it is, and the earlier ones too. A file's subdirectory is a remainder, so the
     * number of them divides what is left, for every file. Two or three files usually settle it.
     */
    BlockDirectories fitting(Path file) {
        int subdirectory;
        try {
            subdirectory =
                    Integer.parseInt(file.getName(file.getNameCount() - 2).toString(), 16);
        } catch (NumberFormatException e) {
            return this;
        }
        int quotient = hash(file.getFileName().toString()) / directories;
        int common = BigInteger.valueOf(evidence)
                .gcd(BigInteger.valueOf(quotient - subdirectory))
                .intValue();
        if (common <= subdirectory) {
            // Spark did not put it there.
            return this;
        }
        return new BlockDirectories(
                directories, quotient % subdirectories == subdirectory ? subdirectories : common, common);
    }

    private static int hash(String fileName) {
        int hash = fileName.hashCode();
        return hash == Integer.MIN_VALUE ? 0 : Math.abs(hash);
    }
}
