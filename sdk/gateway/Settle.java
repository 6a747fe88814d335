// Settles a cycle through a gateway, with Java 17 or later:
//
//     java Settle.java URL TOKEN_FILE ID CYCLE_FILE

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;

public class Settle {
    private static final int TRIES = 30;

    public static void main(String[] args) throws IOException, InterruptedException {
        if (args.length != 4) {
            System.err.println("usage: java Settle.java URL TOKEN_FILE ID CYCLE_FILE");
            System.exit(2);
        }
        HttpRequest request = HttpRequest.newBuilder(URI.create(args[0] + "/cycles/" + args[2]))
                .header("Authorization", "Bearer " + Files.readString(Path.of(args[1])).strip())
                .PUT(HttpRequest.BodyPublishers.ofFile(Path.of(args[3])))
                .build();
        HttpClient client = HttpClient.newHttpClient();
        // The chain pays an id at most once, so repeating the request is always safe.
        for (int tried = 0; tried < TRIES; tried++) {
            try {
                HttpResponse<String> answer = client.send(request, HttpResponse.BodyHandlers.ofString());
                if (answer.statusCode() < 500) {
                    System.out.println(answer.body());
                    System.exit(answer.statusCode() == 200 ? 0 : 1);
                }
                System.err.println(answer.body());
            } catch (IOException broken) {
                System.err.println(broken);
            }
            Thread.sleep(1000);
        }
        System.err.println("The cycle has no answer yet, and may commit. Repeat it under the same id.");
        System.exit(1);
    }
}
