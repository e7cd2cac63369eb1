package io.foreflow.hook.rig;

/** {@code foreflow agent}. The tests cannot be compiled against it, since its Netty is not Spark's. */
public final class RealAgent {
    private RealAgent() {}

    public static void main(String[] args) throws ReflectiveOperationException {
        Class<?> commandLine = Class.forName("picocli.CommandLine");
        Object agent = commandLine
                .getConstructor(Object.class)
                .newInstance(Class.forName("io.foreflow.agent.server.AgentCommand"));
        System.exit((Integer) commandLine.getMethod("execute", String[].class).invoke(agent, (Object) args));
    }
}
