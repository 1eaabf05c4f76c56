package io.keylane.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.Limits;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.ValueState;
import io.keylane.node.security.ClusterAuthority;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.node.security.ConnectionLimiter;
import io.keylane.node.security.TlsContexts;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EpochVector;
import io.keylane.protocol.LogReplay;
import io.keylane.protocol.LoggedInput;
import io.keylane.protocol.LoggedInput.AppliedOffset;
import io.keylane.protocol.LoggedInput.CursorOffsets;
import io.keylane.protocol.Placement;
import io.keylane.protocol.ShardCommits;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.WorkerEpoch;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.format.StorageKeys;
import io.keylane.protocol.message.LookupMessage.EntryPage;
import io.keylane.protocol.message.LookupMessage.JobLayout;
import io.keylane.protocol.message.LookupMessage.JobNotice;
import io.keylane.protocol.message.LookupMessage.KeyQuery;
import io.keylane.protocol.message.LookupMessage.KeyResult;
import io.keylane.protocol.message.LookupMessage.KeyStatus;
import io.keylane.protocol.message.LookupMessage.LayoutVersion;
import io.keylane.protocol.message.LookupMessage.LookupRequest;
import io.keylane.protocol.message.LookupMessage.LookupResponse;
import io.keylane.protocol.message.LookupMessage.OmittedValue;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.stateclient.lookup.LookupClient;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sends bytes through the HTTP handlers to a client whose storage nodes have the count 7 for each key. */
class GatewayHttpTest {
    private static final CheckpointId CHECKPOINT = new CheckpointId(1, 57);
    private static final List<String> STORAGE_NODE_NAMES = List.of("storage-0", "storage-1", "storage-2");
    private static final String VALID_BODY = "{'operator':'card','keys':['4111'],'states':['profile']}";

    record Profile(long count) {}

    record ExtendedProfile(long count, long amount) {}

    record EmptyProfile() {}

    record Terminal(String merchantId, int number) {}

    private record StateHolder<K>(List<State<?>> states) implements KeyedFunction<K, Long, Long> {
        @Override
        public List<State<?>> getStates() {
            return states;
        }

        @Override
        public Callback<Long> processRecord(K key, Long record, StateReader reader) {
            return context -> {};
        }
    }

    private static final class EmptySource implements Source<Long> {
        @Override
        public List<PartitionOffset> discoverPartitions() {
            return List.of();
        }

        @Override
        public SourceReader<Long> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            throw new UnsupportedOperationException();
        }
    }

    @TempDir
    Path directory;

    private final SimulatedCluster simulation = new SimulatedCluster(1);
    private EmbeddedChannel channel = new EmbeddedChannel();
    private final ConnectionLimiter limiter =
            new ConnectionLimiter(GatewayServer.MAX_CONNECTION_COUNT, GatewayServer.MAX_CONNECTION_COUNT);
    private final MemoryBudget budget = new MemoryBudget(24 << 20);
    private byte[] mapValue = {'v'};
    private long mapExpiry = State.NO_EXPIRY;
    private boolean omitsMapValue;
    private GatewayRoutes routes;
    private LookupClient client;
    private KeyStatus storageStatus = KeyStatus.OK;
    private byte[] storedValue = Serializers.forRecord(Profile.class).toBytes(new Profile(7));
    private String token;
    private @Nullable LoggedInput loggedInput;

    @BeforeEach
    void startGateway() throws IOException {
        for (String nodeName : STORAGE_NODE_NAMES) {
            SimulatedNode storage = simulation.startNode(nodeName);
            storage.getTransport().setHandler((sender, message) -> {
                if (message instanceof LookupRequest request) {
                    storage.getTransport()
                            .sendMessage(
                                    sender,
                                    new LookupResponse(request.queries().stream()
                                            .map(this::answerQuery)
                                            .toList()));
                }
            });
        }
        client = LookupClient.startClient(
                simulation.startNode("gateway"), List.of(), "fraud", Duration.ofSeconds(1), Duration.ofSeconds(1));
        var tokens =
                new ReaderTokens(directory, ReaderTokens.parseGrants("scoring:card/profile, scoring:terminal"), true);
        routes = new GatewayRoutes(client, createGraph(Profile.class), tokens, null);
        HttpConnection.addHandlers(channel, null, routes, limiter, budget);
        token = ClusterCredentials.readToken(tokens.getFirstTokenFile());
        announceCatalog(1, new StateCatalog(StateSchema.describeGraph(createGraph(Profile.class))));
    }

    @Test
    void acceptsByteOrderMarkLineBreaksAndAnyFieldOrder() {
        assertThat(
                        postBody(
                                "\uFEFF{\r\n'states':['profile'],'keys':['zürich', 'a'],'cursor':null,\r\n'operator':'card'}\r\n"))
                .startsWith("HTTP/1.1 200")
                .endsWith(
                        "{'results':[{'key':'zürich','checkpoint':'1-57','values':{'profile':{'count':7}}},"
                                + "{'key':'a','checkpoint':'1-57','values':{'profile':{'count':7}}}],'job_instance_id':'first'}");
    }

    @Test
    void namesLaneCheckpointOfStateThatLacksLoggedInput() {
        announceLoggedInput();

        assertThat(postBody(VALID_BODY)).contains("'checkpoint':'1-57@0','applied_offsets_index':0,");
        assertThat(postBodyWithMinimum("1-57@0")).contains("'checkpoint':'1-57@0'");
        assertThat(postBodyWithMinimum("1-57@1")).contains("'code':'unavailable'");
        assertThat(postBodyWithMinimum("1-57")).contains("'code':'unavailable'");
        assertThat(postBodyWithMinimum("1-57@")).contains("min_checkpoint must be a checkpoint");
    }

    private String postBodyWithMinimum(String minimum) {
        return postBody(
                "{'operator':'card','keys':['a'],'states':['profile'],'job_instance_id':'first','min_checkpoint':'%s'}"
                        .formatted(minimum));
    }

    private void announceLoggedInput() {
        var workers = List.of(new WorkerEpoch(57, new int[] {0, 2}), new WorkerEpoch(57, new int[] {1, 0}));
        loggedInput = new LoggedInput(
                LogReplay.createInitial(1, new EpochVector(workers, new int[1], List.of(), "", List.of())),
                false,
                List.of(new CursorOffsets(1, 55, List.of(new AppliedOffset("input", 3, 17)))));
        announceCatalog(2, new StateCatalog(StateSchema.describeGraph(createGraph(Profile.class))));
    }

    @Test
    void listsAppliedOffsetsOfElasticCheckpointOnceUnlessRejected() {
        announceLoggedInput();

        assertThat(postBody(
                        "{'operator':'card','keys':['a','b'],'states':['profile'],'accepts_applied_offsets':false}"))
                .contains("'code':'unavailable'", "may have only logged records of the key");
        assertThat(postBody("{'operator':'card','keys':['a'],'accepts_applied_offsets':'yes'}"))
                .contains("accepts_applied_offsets must be true or false");
        assertThat(postBody("{'operator':'card','keys':['a','b'],'states':['profile'],'accepts_applied_offsets':true}"))
                .contains(
                        "'key':'a','checkpoint':'1-57','applied_offsets_index':0,",
                        "'key':'b','checkpoint':'1-57','applied_offsets_index':0,")
                .endsWith(
                        "],'applied_offsets':[[{'source':'input','partition':3,'offset':17}]],'job_instance_id':'first'}");
    }

    @Test
    void convertsRecordKeysAsAnExportDoes() {
        assertThat(
                        postBody(
                                "{'operator':'terminal','keys':[ {'number':1, 'merchant_id':'é'} ,{'merchant_id':'b','number':2}]}"))
                .contains("'key':{'merchant_id':'é','number':1}", "'key':{'merchant_id':'b','number':2}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ``| 400 | must be a JSON object
            {'operator':'card','keys':['4111' | 400 | malformed JSON
            {'operator':'card','keys':[x4111]} | 400 | at line 1, column
            {'operator':'card','keys':[],'keys':[]} | 400 | duplicate field
            {'operator':'card','keys':[]} {} | 400 | must end after
            {'keys':['4111']} | 400 | operator is required
            {'operator':'card'} | 400 | keys is required
            {'operator':'card','keys':'4111'} | 400 | keys must be an array
            {'operator':'card','keys':['a',4111]} | 400 | keys[1]: expected a JSON string
            {'operator':'terminal','keys':['4111']} | 400 | keys[0]
            {'operator':'terminal','keys':[{'merchant_id':'4111'}]} | 400 | KEY.number is missing
            {'operator':'terminal','keys':[{}]} | 400 | KEY.merchant_id is missing
            {'operator':'terminal','keys':[null]} | 400 | must not be null
            {'operator':'card','keys':[],'state':['profile']} | 400 | Unknown field 'state'
            {'operator':'card','keys':[],'states':[]} | 400 | must not be empty
            {'operator':'card','keys':[],'limit':1001} | 400 | from 1 to 1000
            {'operator':'card','keys':['a'],'cursor':'AA'} | 400 | one key and one state
            {'operator':'card','keys':['a'],'states':['profile'],'cursor':'AA'} | 400 | a map or list
            {'operator':'card','keys':['a'],'states':['holds'],'cursor':'?'} | 400 | next_cursor
            {'operator':'card','keys':['a'],'min_checkpoint':'57'} | 400 | such as 1-57
            {'operator':'card','keys':['a'],'min_checkpoint':'1-57'} | 400 | requires the job_instance_id
            {'operator':'card','keys':['a','b'],'min_checkpoint':['1-57'],'job_instance_id':'first'} | 400 | one element per key
            {'operator':'card','keys':['a','b'],'min_checkpoint':['1-57','1-58'],'job_instance_id':'first'} | 503 | keys[1] was not read
            {'operator':'cards','keys':['4111']} | 404 | [card, terminal]
            {'operator':'card','keys':['4111'],'states':['']} | 404 | [profile, holds]
            {'operator':'card','keys':['a'],'min_checkpoint':'1-5','job_instance_id':'other'} | 409 | job_replaced
            {'operator':'card','keys':['4111'],'min_checkpoint':'1-58','job_instance_id':'first'} | 503 | before the requested 1-58
            """)
    void namesCauseOfRefusalWithoutKeyAndKeepsConnection(String body, int statusCode, String expectedText) {
        assertThat(postBody(body))
                .startsWith("HTTP/1.1 " + statusCode)
                .contains(expectedText)
                .doesNotContain("4111");
        assertThat(postBody(VALID_BODY)).startsWith("HTTP/1.1 200");
    }

    @Test
    void limitsBodySizeKeyCountAndKeySize() {
        assertThat(postBody(" ".repeat(HttpConnection.MAX_BODY_BYTES) + VALID_BODY))
                .startsWith("HTTP/1.1 413")
                .containsOnlyOnce("HTTP/1.1");
        assertThat(postBody(VALID_BODY.replace("'4111'", "'a',".repeat(1000) + "'a'")))
                .contains("413", "at most 1000");
        assertThat(postBody(VALID_BODY.replace("4111", "a".repeat(Limits.MAX_KEY_BYTES + 1))))
                .contains("400", "keyBytes=16385");
        assertThat(postBody(VALID_BODY.replace("'4111'", "'a',".repeat(999) + "'a'")))
                .startsWith("HTTP/1.1 200");
    }

    @Test
    void requiresTokenExceptForProbes() {
        for (String invalidToken : List.of("", token + "0")) {
            token = invalidToken;
            assertThat(postBody(VALID_BODY)).startsWith("HTTP/1.1 401");
            assertThat(sendText(formatRequest("GET /metrics", ""))).startsWith("HTTP/1.1 401");
            assertThat(sendText(formatRequest("GET /ready", ""))).startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void showsLimitedReaderOnlyItsStates() {
        assertThat(postBody("{'operator':'card','keys':['a']}"))
                .contains("profile", "'holds':{'entries':[{'map_key':'m','value':'v'}]}");
        token = ClusterCredentials.readToken(directory.resolve("reader-scoring.token"));

        assertThat(postBody("{'operator':'card','keys':['a']}"))
                .contains("profile")
                .doesNotContain("holds");
        assertThat(postBody("{'operator':'card','keys':['a'],'states':['profile','holds']}"))
                .startsWith("HTTP/1.1 403");
        assertThat(postBody("{'operator':'other','keys':['a']}"))
                .startsWith("HTTP/1.1 403")
                .doesNotContain("terminal");
    }

    @Test
    void answersPipelinedRequestsInOrder() {
        assertThat(sendText(formatRequest("POST /v1/lookup", VALID_BODY) + formatRequest("GET /v1/lookup", "")
                        + formatRequest("GET /other", "") + "no request\r\n\r\n"))
                .containsSubsequence("HTTP/1.1 200", "HTTP/1.1 405", "HTTP/1.1 404", "HTTP/1.1 400");
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void answersProbeWithoutWaitingForItsBody() {
        String head = "GET /health HTTP/1.1\r\nContent-Length: 1000\r\n\r\n";

        assertThat(sendText(head + " ".repeat(999))).startsWith("HTTP/1.1 200");
        assertThat(sendText(" " + formatRequest("POST /v1/lookup", VALID_BODY)))
                .containsOnlyOnce("HTTP/1.1")
                .contains("'count':7");
    }

    @Test
    void limitsUnfinishedHeadsOfClientsWithoutToken() {
        String head = "GET /health HTTP/1.1\r\n" + "a:b\r\n".repeat(1500);
        postBody(VALID_BODY);
        sendText(head);

        List<EmbeddedChannel> others =
                Stream.generate(() -> openConnection(head)).limit(1000).toList();

        assertThat(others.stream().filter(EmbeddedChannel::isOpen))
                .hasSize(ConnectionLimiter.MAX_UNAUTHENTICATED_BYTES / head.length());
        assertThat(sendText("\r\n")).startsWith("HTTP/1.1 200");
    }

    @Test
    void admitsReaderWhileClientsWithoutTokenHoldAllConnections() {
        postBody(VALID_BODY);
        List<EmbeddedChannel> others = Stream.generate(() -> openConnection(""))
                .limit(GatewayServer.MAX_CONNECTION_COUNT)
                .toList();

        EmbeddedChannel reader = openConnection(formatRequest("GET /metrics", ""));

        assertThat(reader.<ByteBuf>readOutbound().toString(UTF_8)).startsWith("HTTP/1.1 200");
        assertThat(others.stream().filter(EmbeddedChannel::isOpen)).hasSize(GatewayServer.MAX_CONNECTION_COUNT - 2);
        assertThat(postBody(VALID_BODY)).startsWith("HTTP/1.1 200");
    }

    @Test
    void answersEachRequestOfLongPipeline() {
        String responses = sendText(formatRequest("POST /v1/lookup", VALID_BODY).repeat(200));
        for (int index = 0; index < 200; index++) {
            responses += sendText("");
        }

        assertThat(responses.split("HTTP/1.1 200", -1)).hasSize(201);
    }

    @Test
    void answersRequestBeforeHalfCloseAndThenCloses() {
        channel.writeInbound(Unpooled.copiedBuffer(
                formatRequest("POST /v1/lookup", VALID_BODY).replace('\'', '"'), UTF_8));
        channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);

        assertThat(readResponses()).contains("'count':7");
        assertThat(channel.isOpen()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "3, false", "3, true"})
    void answersRequestsBeforeTlsHalfClose(int requestCount, boolean endsTcpInput) throws IOException {
        Path securityDirectory = directory.resolve("security");
        ClusterAuthority.createCluster(securityDirectory);
        TlsContexts contexts = ClusterCredentials.load(securityDirectory).loadTlsContexts();
        channel = new EmbeddedChannel();
        HttpConnection.addHandlers(channel, contexts.createOneWayServerContext(), routes, limiter, budget);
        SslHandler clientTls = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(securityDirectory
                        .resolve(ClusterCredentials.AUTHORITY_CERTIFICATE_FILE)
                        .toFile())
                .endpointIdentificationAlgorithm(null)
                .build()
                .newHandler(channel.alloc());
        var clientChannel = new EmbeddedChannel(clientTls);
        String request = formatRequest("POST /v1/lookup", VALID_BODY).replace('\'', '"');
        assertThat(exchangeTlsRecords(clientChannel, "")).isEmpty();
        assertThat(exchangeTlsRecords(clientChannel, request)).contains("'count':7");

        for (int index = 0; index < requestCount; index++) {
            clientChannel.writeOutbound(Unpooled.copiedBuffer(request, UTF_8));
        }
        var unused = clientTls.closeOutbound();
        channel.writeInbound(takeMessages(clientChannel.outboundMessages()));
        if (endsTcpInput) {
            channel.pipeline().fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        }
        for (int index = 0; index < requestCount; index++) {
            simulation.runFor(Duration.ofSeconds(2));
            channel.runPendingTasks();
        }
        clientChannel.writeInbound(takeMessages(channel.outboundMessages()));

        assertThat(takeMessages(clientChannel.inboundMessages()).toString(UTF_8).split("\"count\":7", -1))
                .hasSize(requestCount + 1);
        assertThat(channel.isOpen()).isEqualTo(!endsTcpInput);
    }

    /** Sends {@code request} and the pending records of {@code clientChannel}, and returns the decrypted response. */
    private String exchangeTlsRecords(EmbeddedChannel clientChannel, String request) {
        var unused = clientChannel.writeAndFlush(Unpooled.copiedBuffer(request, UTF_8));
        while (!clientChannel.outboundMessages().isEmpty() && channel.isOpen()) {
            channel.writeInbound(takeMessages(clientChannel.outboundMessages()));
            simulation.runFor(Duration.ofSeconds(2));
            channel.runPendingTasks();
            clientChannel.writeInbound(takeMessages(channel.outboundMessages()));
        }
        return takeMessages(clientChannel.inboundMessages()).toString(UTF_8).replace('"', '\'');
    }

    private static ByteBuf takeMessages(Queue<Object> messages) {
        ByteBuf bytes = Unpooled.buffer();
        while (messages.poll() instanceof ByteBuf message) {
            bytes.writeBytes(message);
            message.release();
        }
        return bytes;
    }

    @Test
    void answersHeadRequestWithoutBody() {
        assertThat(sendText(formatRequest("HEAD /health", "")))
                .startsWith("HTTP/1.1 200")
                .contains("content-length: 15")
                .endsWith("\r\n\r\n");
        assertThat(sendText(formatRequest("POST /health", ""))).contains("HTTP/1.1 405", "allow: GET, HEAD");
    }

    @Test
    void refusesOnlyStateWhoseFormatIsNewerThanItsClasses() {
        announceCatalog(
                2,
                client.getLatestView()
                        .getLayout()
                        .catalog()
                        .withSchemas(StateSchema.describeGraph(createGraph(ExtendedProfile.class))));

        assertThat(postBody(VALID_BODY)).contains("503", "incompatible_format", "amount");
        assertThat(postBody(VALID_BODY.replace("profile", "holds"))).startsWith("HTTP/1.1 200");
    }

    @Test
    void refusesStateFromWhichUpgradeHasRemovedField() {
        announceCatalog(
                2,
                client.getLatestView()
                        .getLayout()
                        .catalog()
                        .withSchemas(StateSchema.describeGraph(createGraph(EmptyProfile.class))));

        assertThat(postBody(VALID_BODY)).contains("503", "incompatible_format", "count");
    }

    @Test
    void refusesGrantThatNamesStateAndOperator() {
        List<StateSchema> schemas = new ArrayList<>(StateSchema.describeGraph(createGraph(Profile.class)));
        schemas.add(new StateSchema("card/profile", "", StateSchema.Kind.TIMERS, "string", "", ""));
        schemas.add(new StateSchema("card/profile", "secret", StateSchema.Kind.VALUE, "string", "", "long"));
        announceCatalog(2, new StateCatalog(schemas));
        token = ClusterCredentials.readToken(directory.resolve("reader-scoring.token"));

        assertThat(postBody("{'operator':'card/profile','keys':['a']}")).contains("403", "ambiguous");
        assertThat(postBody(VALID_BODY)).contains("403", "ambiguous");
    }

    @Test
    void reportsDeletedJobEvenIfFormerLeaderStillDescribesIt() {
        StateCatalog catalog = client.getLatestView().getLayout().catalog();
        client.handleMessage(
                "leader",
                new JobNotice(
                        2,
                        0,
                        new LayoutVersion(0, 0, 0, 0),
                        null,
                        ShardCommits.createEven(CheckpointId.INITIAL),
                        Map.of(),
                        0,
                        0,
                        false,
                        null,
                        0,
                        0));
        announceCatalog(2, catalog);

        assertThat(postBody(VALID_BODY)).contains("503", "has no job 'fraud'");
        assertThat(sendText(formatRequest("GET /ready", ""))).startsWith("HTTP/1.1 503");
    }

    @ParameterizedTest
    @CsvSource({"QUOTA_EXCEEDED, 429, storage.lookup-rate", "UNAVAILABLE, 503, no replica"})
    void translatesRefusalOfStorageNode(KeyStatus status, int statusCode, String expectedText) {
        storageStatus = status;
        assertThat(postBody(VALID_BODY)).startsWith("HTTP/1.1 " + statusCode).contains(expectedText);
    }

    @ParameterizedTest
    @CsvSource({"1, 422, 1 MiB", "0, 200, count"})
    void refusesLargeValueOnlyIfItIsLive(long expiry, int statusCode, String expectedText) {
        omitsMapValue = true;
        mapExpiry = expiry;

        assertThat(postBody("{'operator':'card','keys':['a']}"))
                .startsWith("HTTP/1.1 " + statusCode)
                .contains(expectedText)
                .doesNotContain("holds");
    }

    @ParameterizedTest
    @CsvSource({"1, 422", "0, 200"})
    void countsOnlyLiveEntriesTowardsResultLimit(long expiry, int statusCode) {
        mapValue = "v".repeat(60_000).getBytes(UTF_8);
        mapExpiry = expiry;

        assertThat(postBody(formatMapLookup(300)).lines().findFirst())
                .get()
                .asString()
                .startsWith("HTTP/1.1 " + statusCode);
    }

    /** JSON has six bytes for each control character. */
    @Test
    void limitsRenderedResponse() {
        mapValue = new byte[30_000];

        assertThat(postBody(formatMapLookup(100)).lines().findFirst())
                .get()
                .asString()
                .startsWith("HTTP/1.1 422");
        assertThat(postBody(formatMapLookup(90)).lines().findFirst())
                .get()
                .asString()
                .startsWith("HTTP/1.1 200");
    }

    @Test
    void refusesLargeResponseWhileUnreadOnesHoldBudget() {
        mapValue = new byte[30_000];
        EmbeddedChannel slowReader = openConnection(
                formatRequest("POST /v1/lookup", formatMapLookup(90)).replace('\'', '"'));
        slowReader.pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                ReferenceCountUtil.release(message);
            }
        });
        simulation.runFor(Duration.ofSeconds(2));
        slowReader.runPendingTasks();

        assertThat(postBody(formatMapLookup(90)).lines().findFirst())
                .get()
                .asString()
                .startsWith("HTTP/1.1 429");
        assertThat(postBody(VALID_BODY)).startsWith("HTTP/1.1 200");
        var unused = slowReader.close();
        assertThat(postBody(formatMapLookup(90)).lines().findFirst())
                .get()
                .asString()
                .startsWith("HTTP/1.1 200");
    }

    private static String formatMapLookup(int keyCount) {
        return "{'operator':'card','states':['holds'],'keys':[%s'a']}".formatted("'a',".repeat(keyCount - 1));
    }

    @Test
    void isUnreadyOnlyWhileItReachesNoNode() {
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(sendText(formatRequest("GET /ready", ""))).startsWith("HTTP/1.1 200");

        simulation.getNetwork().partition(List.of("gateway"), STORAGE_NODE_NAMES);
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(sendText(formatRequest("GET /ready", ""))).contains("HTTP/1.1 503", "rotation");

        simulation.getNetwork().healPartitions();
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(sendText(formatRequest("GET /ready", ""))).startsWith("HTTP/1.1 200");
    }

    @Test
    void reportsUndecodableValueAsError() {
        storedValue = new byte[] {-1};
        assertThat(postBody(VALID_BODY)).startsWith("HTTP/1.1 500").doesNotContain("4111");
    }

    @Test
    void exposesExactlyTheDocumentedMetrics() throws IOException {
        postBody(VALID_BODY);
        String metrics = sendText(formatRequest("GET /metrics", ""));

        assertThat(metrics).contains("keylane_gateway_keys_total 1.0");
        assertThat(findMetricNames(metrics))
                .isEqualTo(findMetricNames(Files.readString(Path.of("../../docs/reference/metrics.md"))));
    }

    private static Set<String> findMetricNames(String text) {
        return Pattern.compile("keylane_gateway_\\w+")
                .matcher(text)
                .results()
                .map(match -> match.group().replaceFirst("_(count|sum|max|bucket)$", ""))
                .collect(Collectors.toSet());
    }

    private static JobGraph createGraph(Class<? extends Record> profileClass) {
        return JobGraph.buildGraph(
                new Job() {
                    @Override
                    public String getName() {
                        return "fraud";
                    }

                    @Override
                    public void defineGraph(JobGraph graph, List<String> arguments) {
                        State<?> profile = ValueState.declare("profile", Serializers.forRecord(profileClass));
                        var input = graph.readFrom("input", new EmptySource());
                        input.keyBy(record -> "", Serializers.STRING, Serializers.LONG)
                                .process(
                                        "card",
                                        new StateHolder<>(List.of(
                                                profile,
                                                MapState.declare("holds", Serializers.STRING, Serializers.STRING))));
                        input.keyBy(
                                        record -> new Terminal("", 0),
                                        Serializers.forRecord(Terminal.class),
                                        Serializers.LONG)
                                .process("terminal", new StateHolder<>(List.of(profile)));
                    }
                },
                List.of());
    }

    private void announceCatalog(int revision, StateCatalog catalog) {
        var placement = new Placement(
                revision,
                STORAGE_NODE_NAMES.stream().map(SimulatedNode::createEndpoint).toList(),
                new int[] {0, 1, 2},
                List.of());
        client.handleMessage(
                "leader",
                new JobNotice(
                        1,
                        revision,
                        new LayoutVersion(0, 1, revision, 1),
                        new JobLayout("first", catalog, placement),
                        ShardCommits.createEven(CHECKPOINT),
                        Map.of("card", new byte[1], "terminal", new byte[1]),
                        0,
                        0,
                        false,
                        loggedInput,
                        1,
                        0));
    }

    private KeyResult answerQuery(KeyQuery query) {
        if (storageStatus != KeyStatus.OK || query.floor().isAfter(CHECKPOINT)) {
            return KeyResult.createRefusal(
                    query, storageStatus == KeyStatus.OK ? KeyStatus.UNAVAILABLE : storageStatus);
        }
        ByteWriter cell = new ByteWriter();
        Entries.writeCell(cell, storedValue, 0, storedValue.length, State.NO_EXPIRY);
        ByteWriter key = new ByteWriter();
        StorageKeys.writeStatePrefix(key, 2, query.key());
        key.writeUtf8("m");
        ByteWriter entry = new ByteWriter();
        Entries.writeKey(entry, key.getArray(), 0, key.getSize());
        Entries.writeCell(entry, mapValue, 0, mapValue.length, mapExpiry);
        return new KeyResult(
                query.queryId(),
                KeyStatus.OK,
                CHECKPOINT,
                cell.toByteArray(),
                List.of(new EntryPage(entry.toByteArray(), true)),
                true,
                omitsMapValue ? List.of(new OmittedValue(2, mapExpiry)) : List.of());
    }

    private EmbeddedChannel openConnection(String text) {
        var connection = new EmbeddedChannel();
        HttpConnection.addHandlers(connection, null, routes, limiter, budget);
        connection.writeInbound(Unpooled.copiedBuffer(text, UTF_8));
        return connection;
    }

    private String postBody(String body) {
        return sendText(formatRequest("POST /v1/lookup", body));
    }

    private String formatRequest(String target, String body) {
        return "%s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
                .formatted(target, token, body.getBytes(UTF_8).length, body);
    }

    /** Single quotes stand for double quotes, in both directions. */
    private String sendText(String text) {
        channel.writeInbound(Unpooled.copiedBuffer(text.replace('\'', '"'), UTF_8));
        return readResponses();
    }

    private String readResponses() {
        simulation.runFor(Duration.ofSeconds(2));
        channel.runPendingTasks();
        StringBuilder response = new StringBuilder();
        for (ByteBuf bytes = channel.readOutbound(); bytes != null; bytes = channel.readOutbound()) {
            response.append(bytes.toString(UTF_8));
            bytes.release();
        }
        return response.toString().replace('"', '\'');
    }
}
