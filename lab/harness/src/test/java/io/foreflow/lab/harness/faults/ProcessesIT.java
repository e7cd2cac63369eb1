package io.foreflow.lab.harness.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.Jvm;
import io.foreflow.lab.harness.launch.Sandbox;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ProcessesIT {
    private static final String FULL = "No space left";

    @AutoClose
    private final Sandbox sandbox = Sandbox.open(0);

    private final Child child =
            sandbox.start("node", Jvm.of(System.getProperty("java.class.path"), Echo.class.getName()));
    private final List<Child> children = List.of(child);
    private final Processes processes = new Processes();

    @Test
    void aProcessThatEndsDuringItsFaultStaysDownUntilThatIsOver() throws Exception {
        Runnable undo = processes.endanger(children, FULL);
        endWith(FULL);

        processes.requireAlive(children);
        assertThat(child.isAlive()).isFalse();
        undo.run();
        assertThat(child.isAlive()).isTrue();
    }

    @Test
    void aProcessThatEndsAfterItsFaultIsStartedAgainButOnlyOnce() throws Exception {
        processes.endanger(children, FULL).run();
        endWith(FULL);

        processes.requireAlive(children);
        assertThat(child.isAlive()).isTrue();

        endWith(FULL);
        assertBreaksOff();
    }

    @Test
    void anotherCauseIsNotExcusedByWhatAnEarlierLifeLogged() throws Exception {
        endWith(FULL);
        child.restart();
        processes.endanger(children, FULL).run();

        endWith("a bug");

        assertBreaksOff();
    }

    private void assertBreaksOff() {
        assertThatThrownBy(() -> processes.requireAlive(children)).hasMessageContaining("node ended by itself");
    }

    private void endWith(String lastWords) throws Exception {
        try (OutputStream input = child.process().getOutputStream()) {
            input.write(lastWords.getBytes(UTF_8));
        }
        child.process().waitFor();
    }

    static final class Echo {
        public static void main(String[] args) throws IOException {
            System.in.transferTo(System.out);
        }
    }
}
