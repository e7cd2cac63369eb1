import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** One of three tuned Ratis replicas: ID FIRST_PORT DIRECTORY. The one that is elected times storms and exits. */
public final class RatisReplica {
    public static void main(String[] args) throws Exception {
        int id = Integer.parseInt(args[0]);
        int firstPort = Integer.parseInt(args[1]);
        List<RaftPeer> peers = IntStream.range(0, 3)
                .mapToObj(i -> RaftPeer.newBuilder().setId("n" + i).setAddress("127.0.0.1:" + (firstPort + i)).build())
                .toList();
        RaftGroup group = RaftGroup.valueOf(RaftGroupId.valueOf(new UUID(1, 1)), peers);
        RaftProperties settings = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(settings, List.of(new File(args[2])));
        GrpcConfigKeys.Server.setHost(settings, "127.0.0.1");
        GrpcConfigKeys.Server.setPort(settings, firstPort + id);
        GrpcConfigKeys.setFlowControlWindow(settings, SizeInBytes.valueOf("16MB"));
        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(settings, SizeInBytes.valueOf("9MB"));
        RaftServerConfigKeys.Log.setWriteBufferSize(settings, SizeInBytes.valueOf("10MB"));
        RaftServerConfigKeys.Log.Appender.setWaitTimeMin(settings, TimeDuration.ZERO);
        RaftServerConfigKeys.Rpc.setTimeoutMin(settings, TimeDuration.valueOf(300, TimeUnit.MILLISECONDS));
        RaftServerConfigKeys.Rpc.setTimeoutMax(settings, TimeDuration.valueOf(600, TimeUnit.MILLISECONDS));
        RaftServer server = RaftServer.newBuilder()
                .setGroup(group)
                .setServerId(peers.get(id).getId())
                .setProperties(settings)
                .setStateMachine(new BaseStateMachine())
                .build();
        server.start();
        while (!server.getDivision(group.getGroupId()).getInfo().isLeaderReady()) {
            Thread.sleep(50);
        }
        Thread.sleep(2000);
        ClientId client = ClientId.randomId();
        AtomicLong calls = new AtomicLong();
        Storms.run(entry -> {
            try {
                return server.submitClientRequestAsync(RaftClientRequest.newBuilder()
                                .setClientId(client)
                                .setServerId(server.getId())
                                .setGroupId(group.getGroupId())
                                .setCallId(calls.incrementAndGet())
                                .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
                                .setType(RaftClientRequest.writeRequestType())
                                .build())
                        .thenAccept(reply -> {
                            if (!reply.isSuccess()) {
                                throw new IllegalStateException(reply.toString());
                            }
                        });
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        Runtime.getRuntime().halt(0);
    }
}
