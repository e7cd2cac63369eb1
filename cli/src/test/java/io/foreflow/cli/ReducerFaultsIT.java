package io.foreflow.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.foreflow.common.Processes;
import io.foreflow.lab.harness.framework.JobOutcome;
import io.foreflow.lab.harness.framework.hadoop.HadoopInstallation;
import io.foreflow.lab.harness.launch.Child;
import io.foreflow.lab.harness.launch.Jvm;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Real jobs on a {@link YarnHost}. The agent reaches the ShuffleHandler through a tap, which strikes in mid-reply. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ReducerFaultsIT {
    private static final int STRIKE_AFTER_BYTES = 10_000_000;

    enum Fault {
        KILL_AGENT,
        PAUSE_AGENT,
        RESTART_AGENT,
        KILL_SUPERVISOR,
        PAUSE_SUPERVISOR,
        RESTART_SUPERVISOR,
        PAUSE_BOTH
    }

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final AtomicReference<Fault> due = new AtomicReference<>();
    private YarnHost host;
    private ServerSocket tap;
    private HadoopInstallation hadoop;
    private volatile Child supervisor;

    @BeforeAll
    void start() throws IOException {
        host = new YarnHost();
        tap = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
        threads.submit(() -> {
            while (true) {
                Socket agent = tap.accept();
                threads.submit(() -> pass(agent));
            }
        });
        hadoop = host.startYarn(Jvm.home(), Map.of());
    }

    @AfterAll
    void stop() throws IOException {
        tap.close();
        threads.shutdownNow();
        host.close();
    }

    @Test
    void aSupervisorsDeathInMidReplyFailsNoFetch() throws IOException {
        sortThrough(Fault.KILL_SUPERVISOR);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "KILL_SUPERVISOR")
    @Tag("long")
    void noOtherFaultInMidReplyFailsAFetch(Fault fault) throws IOException {
        sortThrough(fault);
    }

    private void sortThrough(Fault fault) throws IOException {
        supervisor = host.startSupervisor("supervisor-" + fault, tap.getLocalPort());
        List<ProcessHandle> family = supervisor.family();
        due.set(fault);
        try {
            JobOutcome job = YarnHost.sortOn(hadoop);
            assertThat(due)
                    .as("the fault struck a reply that went through the agent")
                    .hasNullValue();
            System.out.println(fault + ": the reducer took " + job.traffic().fetchWaitMaxMillis() + " ms");
        } finally {
            supervisor.kill();
            family.forEach(ProcessHandle::destroyForcibly);
        }
    }

    private void strike(Fault fault) {
        List<ProcessHandle> both = supervisor.family();
        List<ProcessHandle> agent = both.subList(1, both.size());
        switch (fault) {
            case KILL_AGENT -> Child.signal("KILL", agent);
            case PAUSE_AGENT -> Child.signal("STOP", agent);
            case RESTART_AGENT -> Child.signal("TERM", agent);
            case KILL_SUPERVISOR -> Child.signal("KILL", both.subList(0, 1));
            case PAUSE_SUPERVISOR -> Child.signal("STOP", both.subList(0, 1));
            case PAUSE_BOTH -> Child.signal("STOP", both);
            case RESTART_SUPERVISOR -> {
                Child.signal("TERM", both.subList(0, 1));
                Processes.awaitEnd(supervisor.process());
                supervisor.restart();
            }
        }
    }

    private long pass(Socket agent) throws IOException {
        try (agent;
                Socket server = new Socket(host.handler.host(), host.handler.port())) {
            threads.submit(() -> {
                agent.getInputStream().transferTo(server.getOutputStream());
                server.shutdownOutput();
                return null;
            });
            byte[] start = new byte[1 << 16];
            long passedBytes = 0;
            for (int count;
                    passedBytes < STRIKE_AFTER_BYTES
                            && (count = server.getInputStream().read(start)) > 0; ) {
                agent.getOutputStream().write(start, 0, count);
                passedBytes += count;
            }
            Fault fault = passedBytes < STRIKE_AFTER_BYTES ? null : due.getAndSet(null);
            if (fault != null) {
                strike(fault);
            }
            return server.getInputStream().transferTo(agent.getOutputStream());
        }
    }
}
