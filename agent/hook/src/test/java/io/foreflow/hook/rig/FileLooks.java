package io.foreflow.hook.rig;

import java.io.FilePermission;
import java.security.Permission;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/** Notes who looks at the files under a directory. Java asks it before every call that names a file, whoever's method makes it. */
@SuppressWarnings("removal")
final class FileLooks extends SecurityManager {
    private final Set<String> lookers = new ConcurrentSkipListSet<>();
    private final String directory;

    FileLooks(String directory) {
        this.directory = directory;
    }

    void begin() {
        System.setSecurityManager(this);
    }

    @Override
    public void checkPermission(Permission asked) {
        if (asked instanceof FilePermission && asked.getName().startsWith(directory)) {
            boolean isHooks = Arrays.stream(getClassContext())
                    .anyMatch(caller -> caller.getName().startsWith("io.foreflow.hook.hdfs."));
            lookers.add(isHooks ? "hook" : "DataNode");
        }
    }

    @Override
    public void checkPermission(Permission asked, Object context) {
        checkPermission(asked);
    }

    String lookers() {
        return String.join(" ", lookers);
    }
}
