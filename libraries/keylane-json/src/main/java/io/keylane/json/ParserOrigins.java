package io.keylane.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.ObjectCodec;
import com.fasterxml.jackson.core.TreeNode;
import com.fasterxml.jackson.core.util.JsonParserDelegate;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.TreeTraversingParser;
import com.fasterxml.jackson.databind.util.TokenBufferReadContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Traces a parser of buffered tokens or of a tree to its input. The job's code may also bind a service's response. */
final class ParserOrigins {
    /** The trees that were read from one input. It is the current value of the input parser's root context. */
    private record InputTrees(List<JsonNode> trees) {}

    private ParserOrigins() {}

    static JsonMapper createMapper(JsonFactory factory) {
        return new TracingMapper(factory);
    }

    static void startTracing(JsonParser inputParser) {
        inputParser.assignCurrentValue(new InputTrees(new ArrayList<>()));
    }

    static void registerTree(JsonNode tree, JsonParser sourceParser) {
        InputTrees inputTrees = findInputTrees(sourceParser);
        if (inputTrees != null) {
            inputTrees.trees().add(tree);
        }
    }

    static boolean isDerivedFrom(JsonParser parser, JsonParser inputParser) {
        boolean hasInputCodec = Objects.equals(parser.getCodec(), inputParser.getCodec());
        if (parser instanceof JsonParserDelegate wrapper) {
            return parser.equals(inputParser) || isDerivedFrom(wrapper.delegate(), inputParser);
        } else if (parser instanceof TracedTreeParser treeParser) {
            InputTrees inputTrees = findInputTrees(inputParser);
            return inputTrees != null && containsNode(inputTrees.trees(), treeParser.tree);
        } else if (parser instanceof TreeTraversingParser) {
            // DeserializationContext.readTreeAsValue declares a tree part of the input.
            // That method passes on the input's codec and, unlike treeToValue, closes its parser.
            return hasInputCodec && parser.isClosed();
        }
        // Buffered tokens link to the parent contexts of their source. If that was at its root, they have only a copy.
        JsonStreamContext rootContext = findRootContext(parser);
        return rootContext instanceof TokenBufferReadContext
                ? hasInputCodec
                : Objects.equals(rootContext, findRootContext(inputParser));
    }

    @SuppressWarnings("ReferenceEquality") // A response may equal a part of the input.
    private static boolean containsNode(Iterable<JsonNode> trees, JsonNode node) {
        for (JsonNode tree : trees) {
            if (tree == node || containsNode(tree, node)) {
                return true;
            }
        }
        return false;
    }

    private static @Nullable InputTrees findInputTrees(JsonParser parser) {
        JsonStreamContext rootContext = findRootContext(parser);
        return rootContext != null && rootContext.getCurrentValue() instanceof InputTrees trees ? trees : null;
    }

    private static @Nullable JsonStreamContext findRootContext(JsonParser parser) {
        JsonStreamContext context = parser.getParsingContext();
        while (context != null && context.getParent() != null) {
            context = context.getParent();
        }
        return context;
    }

    /** Jackson's parser does not expose its tree. */
    private static final class TracedTreeParser extends TreeTraversingParser {
        private final JsonNode tree;

        TracedTreeParser(JsonNode tree, ObjectCodec codec) {
            super(tree, codec);
            this.tree = tree;
        }
    }

    private static final class TracingMapper extends JsonMapper {
        private static final long serialVersionUID = 1;

        TracingMapper(JsonFactory factory) {
            super(factory);
        }

        TracingMapper(TracingMapper source) {
            super(source);
        }

        @Override
        public JsonMapper copy() {
            return new TracingMapper(this);
        }

        @Override
        public JsonParser treeAsTokens(TreeNode tree) {
            _assertNotNull("tree", tree);
            return new TracedTreeParser((JsonNode) tree, this);
        }
    }
}
