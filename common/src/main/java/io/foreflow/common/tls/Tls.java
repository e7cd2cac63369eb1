package io.foreflow.common.tls;

import io.foreflow.common.Chores;
import io.foreflow.common.model.NodeId;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import javax.crypto.AEADBadTagException;
import javax.crypto.BadPaddingException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's mutual TLS, kept current with its files. New certificates count for new connections within seconds, and open
 * connections are closed only if the new authority file refuses their other end.
 */
public final class Tls {
    static final String PROTOCOL = "TLSv1.3";

    private static final Logger LOG = LoggerFactory.getLogger(Tls.class);

    /** Until when each warning is not repeated. A process has one log, however often it reads its files. */
    private static final Map<String, Instant> WARNED = new ConcurrentHashMap<>();

    private static final int RELOAD_MILLIS = 2000;
    private static final Duration REFUSAL_REPEAT = Duration.ofMinutes(1);
    private static final Duration EXPIRY_REPEAT = Duration.ofDays(1);
    private static final int WARNINGS_MAX = 100;
    private static final ScheduledExecutorService RELOADER = Chores.thread("certificates");
    /** Apart from the reloader, so that a disk that hangs under a node's directory holds up no shut-out. */
    private static final ScheduledExecutorService SAVER = Chores.thread("trust-copy");

    private static final int SAVE_MILLIS = 250;

    /** @param former empty, or a {@link FormerCertificate} */
    private record Purpose(boolean takesTokens, List<X509Certificate> alsoTrusted, List<X509Certificate> former) {
        static final Purpose USUAL = new Purpose(false, List.of(), List.of());
    }

    private record Loaded(Certificates certificates, Certificates.Expiry expiry, Map<Purpose, SSLContext> contexts) {
        Loaded(Certificates certificates) {
            this(
                    certificates,
                    certificates.expiry(),
                    new ConcurrentHashMap<>(Map.of(Purpose.USUAL, certificates.context())));
        }

        SSLContext context(Purpose wanted) {
            return contexts.computeIfAbsent(wanted, purpose -> certificates
                    .alsoTrusting(purpose.alsoTrusted)
                    .context(
                            usual -> purpose.former.isEmpty()
                                    ? usual
                                    : new FormerCertificate(certificates, purpose.former),
                            usual -> purpose.takesTokens ? new EarlyTokens(certificates, usual) : usual));
        }
    }

    private final CurrentCertificates current;
    private final Optional<AcceptedTrust> record;
    private final Set<PeerCheck> peers = ConcurrentHashMap.newKeySet();

    private volatile Loaded loaded;
    private volatile List<X509Certificate> former = List.of();
    private volatile Gate gate = Gate.OPEN;
    private volatile AcceptedTrust.Memory memory;

    /** Files that peers will refuse are only logged, because an agent must serve fetches whatever its certificate. */
    Tls(TlsFiles files, Optional<NodeId> node, Optional<AcceptedTrust> accepted) {
        this(files, node, accepted, true);
    }

    private Tls(TlsFiles files, Optional<NodeId> node, Optional<AcceptedTrust> accepted, boolean followsFiles) {
        Certificates first = Certificates.read(files);
        this.current = new CurrentCertificates(
                first,
                node.map(name -> "CN=" + name)
                        .orElse(first.own().getSubjectX500Principal().getName()));
        this.loaded = new Loaded(accepted.flatMap(copy -> copy.load().map(earlier -> resume(earlier, copy)))
                .orElse(first));
        this.memory = current.memory();
        this.record = accepted;
        accepted.ifPresent(AcceptedTrust::tryWriting);
        accepted.ifPresent(copy -> Chores.repeat(SAVER, 0, SAVE_MILLIS, "Recording who is shut out", () -> keep(copy)));
        warnOfFault();
        warnOfExpiry();
        if (followsFiles) {
            Chores.repeat(RELOADER, RELOAD_MILLIS, RELOAD_MILLIS, "Reading the certificates", this::reload);
        }
    }

    /** It never reads its files again. For a process that plays thousands of nodes. */
    public static Tls readOnce(TlsFiles files) {
        return new Tls(files, Optional.empty(), Optional.empty(), false);
    }

    public static Tls of(TlsFiles files) {
        return new Tls(files, Optional.empty(), Optional.empty());
    }

    /** Records whom it refuses in the directory, or else beside the key. */
    public static Tls of(TlsFiles files, NodeId node, Optional<Path> directory) {
        return new Tls(files, Optional.of(node), Optional.of(AcceptedTrust.of(files, node, directory)));
    }

    public Instant expiry() {
        return loaded.expiry.time();
    }

    public Certificates certificates() {
        return loaded.certificates;
    }

    public Optional<String> findTrustBeyond(String shared) {
        AcceptedTrust.Memory own = memory;
        Optional<AcceptedTrust.Memory> known = AcceptedTrust.parse(shared);
        return known.filter(all -> all.covers(own)).isPresent()
                ? Optional.empty()
                : Optional.of(AcceptedTrust.format(known.map(own::and).orElse(own)));
    }

    /** Refuses all that another node does, from when this returns. It waits for no disk. */
    public void learnTrust(String shared) {
        AcceptedTrust.parse(shared)
                .filter(others -> !memory.covers(others))
                .ifPresent(
                        others -> change(() -> current.resume(current.memory().and(others), this::keepOld)));
    }

    public void guardBy(Gate next) {
        gate = next;
        peers.forEach(PeerCheck::judgeAgainIfRevoked);
    }

    public static List<X509Certificate> peerOf(SSLSession session) throws SSLPeerUnverifiedException {
        return Arrays.stream(session.getPeerCertificates())
                .map(X509Certificate.class::cast)
                .toList();
    }

    /** A certificate names a node and not a host, so {@code Network.isFrom} takes the place of the host name check. */
    public void secure(
            Channel channel, boolean asServer, Executor handshakes, Gate.Door door, List<X509Certificate> alsoTrusted) {
        boolean isForJoining = door == Gate.Door.ROSTER;
        SSLEngine engine = loaded.context(new Purpose(isForJoining, alsoTrusted, isForJoining ? former : List.of()))
                .createSSLEngine();
        engine.setUseClientMode(!asServer);
        engine.setNeedClientAuth(true);
        engine.setEnabledProtocols(new String[] {PROTOCOL});
        engine.setEnabledCipherSuites(new String[] {"TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384"});
        SslHandler handler = new SslHandler(engine, handshakes);
        channel.pipeline().addLast(handler, new PeerCheck(channel, handler, door, alsoTrusted));
    }

    private Certificates resume(AcceptedTrust.Memory earlier, AcceptedTrust copy) {
        return current.resume(
                earlier, fault -> LOG.warn("{}. If that is meant, stop the node and delete {}", fault, copy.sources()));
    }

    private void keep(AcceptedTrust copy) {
        copy.loadLate().ifPresent(earlier -> change(() -> resume(earlier.and(current.memory()), copy)));
        copy.save(memory);
    }

    private void reload() {
        former = FormerCertificate.find(current.reread(Instant.now(), this::keepOld));
        change(current::held);
    }

    private void change(Supplier<Certificates> step) {
        synchronized (current) {
            Certificates fresh = step.get();
            if (!fresh.equals(certificates())) {
                adopt(fresh);
            }
            memory = current.memory();
        }
        warnOfExpiry();
    }

    /** The files may be in the middle of being copied. */
    private void keepOld(String fault) {
        warn("Keeping the certificates in use, because " + fault, EXPIRY_REPEAT);
    }

    private void adopt(Certificates fresh) {
        loaded = new Loaded(fresh);
        LOG.info("Using new certificates, valid until {}", fresh.expiry().time());
        peers.forEach(PeerCheck::judgeAgain);
    }

    private void warnOfFault() {
        certificates()
                .findFault(Instant.now())
                .ifPresent(fault -> warn("Other nodes will refuse this one: " + fault, EXPIRY_REPEAT));
    }

    private void warnOfExpiry() {
        Instant now = Instant.now();
        Certificates.Expiry expiry = loaded.expiry;
        if (expiry.time().isBefore(now)) {
            warnOfFault();
        } else if (Certificates.isNear(expiry.time(), now)) {
            warn(expiry.file() + " expires at " + expiry.time() + "; renew it with 'foreflow certs'", EXPIRY_REPEAT);
        }
    }

    /** Nodes retry many times a second, so each warning has a quiet time, and there are only so many at once. */
    private static void warn(String warning, Duration quiet) {
        Instant now = Instant.now();
        WARNED.values().removeIf(now::isAfter);
        if ((WARNED.size() < WARNINGS_MAX || quiet.equals(EXPIRY_REPEAT))
                && WARNED.putIfAbsent(warning, now.plus(quiet)) == null) {
            LOG.warn("{}", warning);
        }
    }

    private static String explain(Throwable refusal) {
        if (refusal.getCause() != null) {
            return explain(refusal.getCause());
        } else if (refusal instanceof CertificateExpiredException) {
            return "its certificate has expired (" + refusal.getMessage() + ")";
        } else if (refusal instanceof BadPaddingException && !(refusal instanceof AEADBadTagException)) {
            // An alert that is sent in the clear is too short to be the ciphertext that Java expects.
            return "it broke off the handshake: it does not trust this node's certificate, or gave up waiting";
        }
        return refusal instanceof NotSslRecordException
                ? "it does not speak TLS"
                : String.valueOf(refusal.getMessage());
    }

    /**
     * Lets nothing through from a peer that is shut out or has expired. It is a handler and not a trust manager, because a resumed session
     * or an open connection asks no trust manager.
     */
    private final class PeerCheck extends ChannelInboundHandlerAdapter {
        private final Channel channel;
        private final SslHandler handler;
        private final Gate.Door door;
        private final List<X509Certificate> alsoTrusted;
        private boolean accepted;

        PeerCheck(Channel channel, SslHandler handler, Gate.Door door, List<X509Certificate> alsoTrusted) {
            this.door = door;
            this.alsoTrusted = alsoTrusted;
            this.channel = channel;
            this.handler = handler;
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
                peers.add(this);
                channel.closeFuture().addListener(closed -> peers.remove(this));
                judge(true);
            }
            context.fireUserEventTriggered(event);
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (accepted) {
                context.fireChannelRead(message);
            } else {
                ReferenceCountUtil.release(message);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (cause.getCause() instanceof SSLException refusal) {
                refuse(explain(refusal));
            } else {
                context.fireExceptionCaught(cause);
            }
        }

        /** Hosts come and go often, and a leader's loops should not judge thousands of peers each time. */
        void judgeAgainIfRevoked() {
            try {
                if (gate.objectionTo(peerOf(handler.engine().getSession()).get(0), door)
                        .isPresent()) {
                    judgeAgain();
                }
            } catch (SSLPeerUnverifiedException e) {
                judgeAgain();
            }
        }

        void judgeAgain() {
            try {
                channel.eventLoop().execute(() -> judge(false));
            } catch (RejectedExecutionException e) {
                LOG.debug("The connection's thread has ended", e);
            }
        }

        private void judge(boolean isNew) {
            try {
                List<X509Certificate> chain = peerOf(handler.engine().getSession());
                X509Certificate peer = chain.get(0);
                Certificates own = certificates().alsoTrusting(alsoTrusted);
                if (isNew) {
                    own.checkDates(chain);
                    accepted = true;
                }
                own.objectionTo(chain)
                        .or(() -> gate.objectionTo(peer, door))
                        .ifPresent(objection -> refuse(peer.getSubjectX500Principal() + " " + objection));
                if (Token.is(peer) && door != Gate.Door.ROSTER) {
                    refuse("a token is only for joining");
                }
                record.flatMap(AcceptedTrust::findFault).ifPresent(this::refuse);
            } catch (SSLPeerUnverifiedException e) {
                refuse("it has no certificate");
            } catch (CertificateException e) {
                refuse(explain(e));
            }
        }

        private void refuse(String reason) {
            accepted = false;
            String host = channel.remoteAddress() instanceof InetSocketAddress peer ? peer.getHostString() : "a peer";
            String message = "TLS with " + host + " failed: " + reason;
            warn(message, REFUSAL_REPEAT);
            channel.pipeline().fireExceptionCaught(new IOException(message));
            channel.close();
        }
    }
}
