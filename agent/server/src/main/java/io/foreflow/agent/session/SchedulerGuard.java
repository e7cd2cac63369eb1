package io.foreflow.agent.session;

import io.foreflow.agent.scheduler.CacheCounts;
import io.foreflow.agent.scheduler.HostScheduler;
import io.foreflow.agent.scheduler.SchedulerCounts;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a mistake in the scheduler cost only time. An exception leaves its state in doubt, so it is never called again,
 * and the agent passes every request straight on until it is replaced.
 */
public final class SchedulerGuard implements InvocationHandler {
    /** What a scheduler that has failed answers, by the answer's type. */
    static final Map<Class<?>, Object> IDLE_ANSWERS = Map.of(
            boolean.class,
            false,
            long.class,
            0L,
            List.class,
            List.of(),
            CacheCounts.class,
            new CacheCounts(0, 0, 0, 0),
            SchedulerCounts.class,
            SchedulerCounts.ZERO);

    private static final Logger LOG = LoggerFactory.getLogger(SchedulerGuard.class);

    final HostScheduler guarded = (HostScheduler)
            Proxy.newProxyInstance(HostScheduler.class.getClassLoader(), new Class<?>[] {HostScheduler.class}, this);

    private final HostScheduler scheduler;
    private final Runnable failed;

    /** Only the event loop writes it. */
    private volatile boolean hasFailed;

    /** @param failed is run within the call that failed */
    SchedulerGuard(HostScheduler scheduler, Runnable failed) {
        this.scheduler = scheduler;
        this.failed = failed;
    }

    /** Safe from any thread. */
    public Optional<String> problem() {
        return hasFailed
                ? Optional.of("fetches pass unscheduled. See the log, and restart the agent")
                : Optional.empty();
    }

    public void bindTo(MeterRegistry registry) {
        FunctionCounter.builder("foreflow_agent_scheduler_faults", this, guard -> guard.hasFailed ? 1 : 0)
                .description("Exceptions in the scheduler. After one, fetches pass unscheduled.")
                .register(registry);
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object[] arguments) throws Throwable {
        try {
            if (!hasFailed) {
                return method.invoke(scheduler, arguments);
            }
        } catch (InvocationTargetException e) {
            if (e.getCause() instanceof Error error) {
                throw error;
            }
            hasFailed = true;
            LOG.error(
                    "{}, so fetches pass unscheduled until this agent is replaced",
                    HostScheduler.FAILURE,
                    e.getCause());
            failed.run();
        }
        return IDLE_ANSWERS.get(method.getReturnType());
    }
}
