package io.foreflow.agent.server.pagecache;

import io.foreflow.agent.frameworks.files.RegularFile;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The files that their disks have failed to write. Linux calls their pages clean, though they are the only good copy, and tells
 * of it only once. A later file with the same inode is merely left to the kernel too. Any thread may use it.
 */
final class FailedWrites {
    /** Beyond this, any file may be one. */
    private static final int FILES_MAX = 100_000;

    private final Set<Object> inodes = ConcurrentHashMap.newKeySet();

    void add(RegularFile file) {
        if (inodes.size() < FILES_MAX) {
            inodes.add(file.inode());
        }
    }

    boolean mayInclude(RegularFile file) {
        return inodes.contains(file.inode()) || inodes.size() >= FILES_MAX;
    }
}
