package io.foreflow.agent.doctor;

import io.foreflow.common.BadInputException;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.tls.Certificates;
import io.foreflow.common.tls.TlsFiles;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeTimeoutException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermission;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;

/** Checks a node's certificate as other nodes will: by itself, and in a handshake with each controller that is up. */
final class CertificateChecks {
    /** In TLS 1.3 a client's handshake ends before the server has judged it, so a refusal comes as a close. */
    private static final long REFUSAL_MILLIS = 500;

    private static final String JOIN_AGAIN =
            "check this host's clock, and give it a new token from 'foreflow token', or a good certificate from the site";

    /** Whether hosts join by themselves, and so renew their own. */
    private final boolean joins;

    CertificateChecks(boolean joins) {
        this.joins = joins;
    }

    /** Whether other nodes, and this host's own agent, would take these files. */
    static boolean areGood(TlsFiles files, Instant now) {
        try {
            return Certificates.read(files).findFault(now).isEmpty();
        } catch (BadInputException e) {
            return false;
        }
    }

    void run(TlsFiles files, NodeId node, List<Address> controllers, Instant now, Findings findings) {
        try {
            if (checkOwn(Certificates.read(files), node, now, findings)) {
                greetAll(Network.of(Optional.of(files)), controllers, now, findings);
            }
            if (Files.getPosixFilePermissions(files.key()).contains(PosixFilePermission.OTHERS_READ)) {
                findings.warn("anyone can read " + files.key(), "chmod 600 " + files.key());
            }
        } catch (IOException | BadInputException e) {
            findings.fail(
                    "cannot use the files under 'tls': " + e.getMessage(),
                    "copy them from the directory that 'foreflow certs' wrote");
        }
    }

    private boolean checkOwn(Certificates certificates, NodeId node, Instant now, Findings findings) {
        String subject = certificates.own().getSubjectX500Principal().getName();
        Optional<String> fault = certificates.findFault(now);
        Certificates.Expiry expiry = certificates.expiry();
        if (!subject.equals("CN=" + node)) {
            findings.fail(
                    certificates.files().certificate() + " is for " + subject,
                    "use " + node + ".pem and " + node + ".key");
            return false;
        } else if (fault.isPresent()) {
            findings.fail(fault.get(), joins ? JOIN_AGAIN : howToRenew(node));
            return false;
        } else if (Certificates.isNear(expiry.time(), now)) {
            findings.warn(expiry.file() + " is valid until " + expiry.time(), howToRenew(node));
        } else {
            findings.ok(node + "'s certificate is valid until " + expiry.time());
        }
        return true;
    }

    private void greetAll(Network network, List<Address> controllers, Instant now, Findings findings)
            throws IOException {
        EventLoopGroup loop = Network.eventLoops("doctor", 1);
        try {
            for (int index = 0; index < controllers.size(); index++) {
                greet(network, loop, new NodeId(NodeId.Role.CONTROLLER, index), controllers.get(index), now, findings);
            }
        } finally {
            Network.stop(loop);
        }
    }

    private void greet(
            Network network, EventLoopGroup loop, NodeId controller, Address address, Instant now, Findings findings)
            throws IOException {
        AtomicReference<String> failure = new AtomicReference<>("it closed the connection");
        ChannelFuture connected = network.connect(
                loop, address, channel -> channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                        failure.set(String.valueOf(cause.getMessage()));
                    }
                }));
        Channel channel = connected.awaitUninterruptibly().channel();
        if (!connected.isSuccess()) {
            // The check of ports reports it.
            return;
        }
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        boolean greeted =
                tls != null && tls.handshakeFuture().awaitUninterruptibly().isSuccess();
        if (tls != null && tls.handshakeFuture().cause() instanceof SslHandshakeTimeoutException) {
            findings.warn(
                    controller + " at " + address + " takes connections, but does not answer a handshake",
                    "see whether it is paused or overloaded, and restart it if it stays so");
            return;
        }
        if (channel.closeFuture().awaitUninterruptibly(REFUSAL_MILLIS) || !greeted) {
            findings.fail(
                    controller + " at " + address + " and this host do not accept each other (" + failure.get() + ")",
                    joins
                            ? "see in 'foreflow hosts' whether this host is shut out. If not, " + JOIN_AGAIN
                            : "give both the same authority.pem, and certificates that it has signed and not shut out");
            return;
        }
        X509Certificate theirs = (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
        Instant expiry = theirs.getNotAfter().toInstant();
        if (Certificates.isNear(expiry, now)) {
            findings.warn(controller + "'s certificate is valid until " + expiry, howToRenew(controller));
        } else {
            findings.ok(controller + " accepts this host's certificate");
        }
    }

    private String howToRenew(NodeId node) {
        return joins
                ? "it should have renewed itself, so read in the log of " + node + " why it has not"
                : "run 'foreflow certs --out . --renew " + node
                        + "' in the authority's directory, and copy the new files";
    }
}
