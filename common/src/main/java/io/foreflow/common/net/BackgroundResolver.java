package io.foreflow.common.net;

import io.netty.resolver.AddressResolver;
import io.netty.resolver.AddressResolverGroup;
import io.netty.resolver.InetNameResolver;
import io.netty.resolver.RoundRobinInetAddressResolver;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Looks host names up as the system does, but not on the event loop, where Netty would wait for a slow name server. */
final class BackgroundResolver extends InetNameResolver {
    static final AddressResolverGroup<InetSocketAddress> FIRST = groupOf(BackgroundResolver::new);

    /** Draws one of a name's addresses, so that a caller who keeps trying reaches each. */
    static final AddressResolverGroup<InetSocketAddress> ANY =
            groupOf(loop -> new RoundRobinInetAddressResolver(loop, new BackgroundResolver(loop)));

    /** At most one thread for each connection that is being made. */
    private static final Executor THREADS = Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));

    private BackgroundResolver(EventExecutor loop) {
        super(loop);
    }

    private static AddressResolverGroup<InetSocketAddress> groupOf(
            Function<EventExecutor, InetNameResolver> resolvers) {
        return new AddressResolverGroup<>() {
            @Override
            protected AddressResolver<InetSocketAddress> newResolver(EventExecutor loop) {
                return resolvers.apply(loop).asAddressResolver();
            }
        };
    }

    @Override
    protected void doResolve(String host, Promise<InetAddress> promise) {
        lookUp(host, promise, all -> all.get(0));
    }

    @Override
    protected void doResolveAll(String host, Promise<List<InetAddress>> promise) {
        lookUp(host, promise, all -> all);
    }

    private static <T> void lookUp(String host, Promise<T> promise, Function<List<InetAddress>, T> choice) {
        Executor executor = Network.isNumeric(host) ? Runnable::run : THREADS;
        executor.execute(() -> {
            try {
                promise.trySuccess(choice.apply(List.of(InetAddress.getAllByName(host))));
            } catch (UnknownHostException e) {
                promise.tryFailure(e);
            }
        });
    }
}
