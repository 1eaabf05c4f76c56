import io.keylane.gatewayclient.*;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.*;
import java.time.Duration;
import java.util.stream.IntStream;

/** Looks up 1,000 keys of LookupJob with a timeout of 5 s, and prints the outcome. Arguments: URL, token file, and "async" or "blocking". */
public final class TimedLookup {
    public static void main(String[] arguments) throws Exception {
        var client = new GatewayClient(URI.create(arguments[0]), Files.readString(Path.of(arguments[1])), HttpClient.newHttpClient(), Duration.ofSeconds(5));
        LookupQuery query = LookupQuery.forKeys("card", IntStream.range(0, 1000).mapToObj(index -> "key-" + index).toList());
        try {
            System.out.println((arguments[2].equals("async") ? client.lookUpKeysAsync(query).get() : client.lookUpKeys(query)).size() + " results");
        } catch (Exception exception) {
            System.out.println(exception);
        }
    }
}
