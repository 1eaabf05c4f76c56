package io.keylane.examples.scoring;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;

/** Stands for a model server on a loopback port. Large amounts and new countries are risky. */
public final class ModelServer {
    private ModelServer() {}

    /** The argument is the port. */
    public static void main(String[] arguments) throws IOException {
        startServer(Integer.parseInt(arguments[0]));
    }

    static HttpServer startServer(int port) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                List<Double> risks =
                        ModelClient.REQUEST_FORMAT
                                .fromBytes(exchange.getRequestBody().readAllBytes())
                                .features()
                                .stream()
                                .map(features ->
                                        Math.min(0.5, features.amount() / 2000) + (features.isNewCountry() ? 0.5 : 0))
                                .toList();
                byte[] body = ModelClient.RESPONSE_FORMAT.toBytes(new ModelClient.Response(risks));
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();
        return server;
    }
}
