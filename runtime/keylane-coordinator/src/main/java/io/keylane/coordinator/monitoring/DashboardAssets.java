package io.keylane.coordinator.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.node.admin.AdminHandler;
import io.keylane.node.admin.AdminResponse;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;

/** The static files of the dashboard. They hold no data of the cluster, and load nothing from elsewhere. */
public final class DashboardAssets {
    public static final String PAGE_PATH = "/dashboard";
    public static final String DATA_PATH = PAGE_PATH + "/data";

    /** Returns the same data as {@link #DATA_PATH} with unmasked keys, for the admin credential only. */
    public static final String UNMASKED_DATA_PATH = PAGE_PATH + "/unmasked-data";

    private DashboardAssets() {}

    /** Passes the path and the handler of each file to {@code routes}. The sign-in form shows {@code tokenPrompt}. */
    public static void addRoutes(String tokenPrompt, BiConsumer<String, AdminHandler> routes) {
        AdminHandler pageHandler = query -> {
            AdminResponse page = loadAsset("index.html", "text/html");
            return new AdminResponse(200, page.contentType(), page.body().replace("TOKEN_PROMPT", tokenPrompt));
        };
        routes.accept("/", pageHandler);
        routes.accept(PAGE_PATH, pageHandler);
        routes.accept(PAGE_PATH + "/style.css", query -> loadAsset("style.css", "text/css"));
        for (String script : List.of("main.js", "elements.js", "charts.js", "graph.js")) {
            routes.accept(PAGE_PATH + "/" + script, query -> loadAsset(script, "text/javascript"));
        }
    }

    private static AdminResponse loadAsset(String name, String contentType) throws IOException {
        try (InputStream input =
                Objects.requireNonNull(DashboardAssets.class.getResourceAsStream("/dashboard/" + name))) {
            return new AdminResponse(200, contentType + "; charset=utf-8", new String(input.readAllBytes(), UTF_8));
        }
    }
}
