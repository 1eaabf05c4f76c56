package io.keylane.endtoend;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.node.Node;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.text.TextContentRenderer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks that the relative links and anchors of all Markdown files resolve. */
class DocumentLinkTest {
    private static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();

    @Test
    void resolvesAllLinksOfRepository() throws IOException {
        List<Path> documents = listDocuments();
        assertThat(documents).contains(ROOT.resolve("README.md"), ROOT.resolve("docs/operations/runbook.md"));
        List<String> failures = new ArrayList<>();
        for (Path document : documents) {
            findBrokenLinks(document).forEach(link -> failures.add(ROOT.relativize(document) + ": " + link));
        }
        assertThat(failures).isEmpty();
    }

    @Test
    void findsMissingFilesAndAnchors(@TempDir Path directory) throws IOException {
        Path document = Files.writeString(directory.resolve("page.md"), """
                # The `a.b` setting
                # The `a.b` setting
                [valid](#the-ab-setting-1) [valid](page.md#the-ab-setting) `[code](none)` [external](https://example.com)
                [broken](page.md#missing) ![broken](missing.png)
                """);
        assertThat(findBrokenLinks(document)).containsExactly("page.md#missing", "missing.png");
    }

    private static List<Path> listDocuments() throws IOException {
        List<Path> documents = new ArrayList<>();
        Files.walkFileTree(ROOT, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) {
                boolean isGenerated = !directory.equals(ROOT)
                        && directory.getFileName().toString().matches("target|\\..*");
                return isGenerated ? FileVisitResult.SKIP_SUBTREE : FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                if (file.toString().endsWith(".md")) {
                    documents.add(file);
                }
                return FileVisitResult.CONTINUE;
            }
        });
        return documents;
    }

    private static List<String> findBrokenLinks(Path document) throws IOException {
        List<String> brokenLinks = new ArrayList<>();
        for (Node node : readNodes(document)) {
            String destination = node instanceof Link link
                    ? link.getDestination()
                    : node instanceof Image image ? image.getDestination() : null;
            if (destination != null && !isResolvable(document, URI.create(destination))) {
                brokenLinks.add(destination);
            }
        }
        return brokenLinks;
    }

    private static boolean isResolvable(Path document, URI link) throws IOException {
        if (link.isAbsolute()) {
            return true;
        }
        Path target = link.getPath().isEmpty() ? document : document.resolveSibling(link.getPath());
        return Files.exists(target)
                && (link.getFragment() == null || readAnchors(target).contains(link.getFragment()));
    }

    /** Derives the anchors from the headings as GitHub does. */
    private static Set<String> readAnchors(Path document) throws IOException {
        Set<String> anchors = new HashSet<>();
        for (Node node : readNodes(document)) {
            if (node instanceof Heading) {
                String title =
                        TextContentRenderer.builder().build().render(node).strip();
                String baseAnchor = title.toLowerCase(Locale.ROOT)
                        .replaceAll("(?U)[^\\w -]", "")
                        .replace(' ', '-');
                String anchor = baseAnchor;
                for (int suffix = 1; !anchors.add(anchor); suffix++) {
                    anchor = baseAnchor + "-" + suffix;
                }
            }
        }
        return anchors;
    }

    private static List<Node> readNodes(Path document) throws IOException {
        List<Node> nodes = new ArrayList<>(List.of(Parser.builder().build().parse(Files.readString(document))));
        for (int index = 0; index < nodes.size(); index++) {
            for (Node child = nodes.get(index).getFirstChild(); child != null; child = child.getNext()) {
                nodes.add(child);
            }
        }
        return nodes;
    }
}
