package io.foreflow.agent.hooks;

import io.foreflow.common.DiskAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The users whose hooks are believed about every job's files: root, the agent's own, and those who own the local directories. */
final class ServerUsers {
    private static final Logger LOG = LoggerFactory.getLogger(ServerUsers.class);
    private static final int ROOT = 0;

    private final int own = AgentUser.ofThisProcess().uid();

    /** A disk that cannot be looked at keeps its last owner. */
    private final Map<Path, Integer> owners = new ConcurrentHashMap<>();

    private final Set<Path> looking = ConcurrentHashMap.newKeySet();

    /** Safe from any thread. */
    boolean includes(int uid) {
        return uid == ROOT || uid == own || owners.containsValue(uid);
    }

    /** It blocks, for a second at most for each disk that hangs. Such a disk is passed over until it has answered. */
    void lookAt(List<Path> disks) {
        if (!lookAtAllInTime(disks)) {
            disks.forEach(disk -> lookAtAllInTime(List.of(disk)));
        }
    }

    private boolean lookAtAllInTime(List<Path> disks) {
        try {
            return DiskAccess.within(1, () -> {
                disks.stream().filter(looking::add).forEach(this::findOwner);
                return true;
            });
        } catch (IOException e) {
            LOG.debug("One of {} hangs", disks, e);
            return false;
        }
    }

    private void findOwner(Path disk) {
        try {
            owners.put(disk, (Integer) Files.getAttribute(disk, "unix:uid"));
        } catch (IOException e) {
            LOG.debug("Cannot tell who owns {}", disk, e);
        } finally {
            looking.remove(disk);
        }
    }
}
