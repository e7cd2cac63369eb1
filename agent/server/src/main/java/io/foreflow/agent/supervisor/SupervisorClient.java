package io.foreflow.agent.supervisor;

import io.foreflow.agent.proxy.ListeningSockets;
import io.foreflow.agent.server.HostSettings;
import io.foreflow.agent.supervisor.SupervisorSocket.Request;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.SettingsFile;
import io.foreflow.common.settings.SettingsWriter;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.unix.DomainSocketReadMode;
import io.netty.channel.unix.FileDescriptor;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;

/** A worker's end of the {@link SupervisorSocket}. Each call blocks. Without a socket's name, every answer is empty. */
final class SupervisorClient implements ListeningSockets {
    static final String SOCKET_VARIABLE = "FOREFLOW_SUPERVISOR_SOCKET";

    private final Optional<String> name = Optional.ofNullable(System.getenv(SOCKET_VARIABLE));
    private final EventLoop loop = Network.nativeLoop("supervisor-client");

    @Override
    public FileDescriptor open(Address address) {
        return ask(Request.LISTEN, address.toString()).stream()
                .map(FileDescriptor.class::cast)
                .findFirst()
                // This fails as the supervisor's attempt did, and names the cause.
                .orElseGet(() -> ListeningSockets.bind(address));
    }

    Optional<HostSettings> lastSettings() {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        ask(Request.LAST_SETTINGS, "").forEach(piece -> text.writeBytes((byte[]) piece));
        return text.size() == 0
                ? Optional.empty()
                : Optional.of(SettingsFile.parse(text.toString(StandardCharsets.UTF_8), HostSettings.class));
    }

    void worked(HostSettings settings) {
        ask(Request.WORKED, SettingsWriter.toYaml(settings));
    }

    void refused(String reason) {
        ask(Request.REFUSED, reason);
    }

    /** Returns descriptors or arrays of bytes. */
    private List<Object> ask(Request request, String argument) {
        List<Object> answer = new CopyOnWriteArrayList<>();
        if (name.isEmpty()) {
            return answer;
        }
        Channel channel = new Bootstrap()
                .group(loop)
                .channel(EpollDomainSocketChannel.class)
                .option(
                        EpollChannelOption.DOMAIN_SOCKET_READ_MODE,
                        request == Request.LISTEN ? DomainSocketReadMode.FILE_DESCRIPTORS : DomainSocketReadMode.BYTES)
                .handler(new SimpleChannelInboundHandler<Object>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, Object piece) {
                        answer.add(piece instanceof ByteBuf bytes ? ByteBufUtil.getBytes(bytes) : piece);
                    }
                })
                .connect(SupervisorSocket.addressOf(name.get()))
                .syncUninterruptibly()
                .channel();
        byte[] text = (request + " " + argument).getBytes(StandardCharsets.UTF_8);
        channel.writeAndFlush(Unpooled.buffer().writeInt(text.length).writeBytes(text));
        channel.closeFuture().awaitUninterruptibly();
        return answer;
    }
}
