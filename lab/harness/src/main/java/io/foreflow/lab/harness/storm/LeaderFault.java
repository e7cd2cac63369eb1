package io.foreflow.lab.harness.storm;

import io.foreflow.lab.harness.launch.Child;
import java.util.List;

/** What happens to the leader in the middle of the last storm. */
enum LeaderFault {
    /** SIGKILL. Its connections close, so receivers know at once. */
    KILL,
    /** SIGSTOP. Nothing closes, as when a machine loses power, so receivers wait out their leases. */
    PAUSE;

    void strike(ProcessHandle leader) {
        switch (this) {
            case KILL -> leader.destroyForcibly();
            case PAUSE -> Child.signal("STOP", List.of(leader));
        }
    }
}
