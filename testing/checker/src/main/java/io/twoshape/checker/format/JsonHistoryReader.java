package io.twoshape.checker.format;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.twoshape.checker.history.HistoryHeader;
import io.twoshape.checker.model.HistoryModel;
import io.twoshape.core.row.RefusalException;
import io.twoshape.plan.Plan;
import io.twoshape.plan.SchemaFile;
import io.twoshape.plan.input.InvalidInputException;
import io.twoshape.plan.input.TextFiles;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Streams a JSON Lines history into a binary one, so that both are checked by the same code. */
final class JsonHistoryReader {
  private static final int FORMAT_VERSION = 1;
  private static final ObjectMapper MAPPER =
      new ObjectMapper().enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION);

  private final Path file;
  private final JsonParser parser;
  private int lineNumber = 1;

  private JsonHistoryReader(Path file, JsonParser parser) {
    this.file = file;
    this.parser = parser;
  }

  static void convertFile(Path input, Path output) throws IOException {
    try (JsonParser parser =
        MAPPER.createParser(TextFiles.createReader(Files.newInputStream(input)))) {
      JsonHistoryReader reader = new JsonHistoryReader(input, parser);
      try {
        reader.convertEvents(output);
      } catch (IllegalArgumentException | RefusalException e) {
        throw new InvalidInputException(
            input.toString(), reader.lineNumber, String.valueOf(e.getMessage()));
      } catch (JsonProcessingException e) {
        // Jackson's message quotes the input, which may be personal data.
        throw new InvalidInputException(
            input.toString(),
            parser.currentLocation().getLineNr(),
            "invalid JSON or duplicate field near column "
                + parser.currentLocation().getColumnNr());
      } catch (CharacterCodingException e) {
        throw TextFiles.describeFailure(input.toString(), e);
      }
    }
  }

  private void convertEvents(Path output) throws IOException {
    JsonFields first = readLine();
    if (first == null
        || !first.hasField("type")
        || !first.getText("type").equalsIgnoreCase("header")) {
      throw new IllegalArgumentException(
          "a history must start with an object whose 'type' is 'header'");
    }
    if (first.getLong("format") != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "format version is " + first.getLong("format") + ", expected " + FORMAT_VERSION);
    }
    Path schemaFile = file.resolveSibling(first.getText("schema"));
    String schemaText = TextFiles.read(schemaFile);
    List<Plan> plans =
        first.getTextList("plans").stream()
            .map(name -> Plan.load(file.resolveSibling(name)))
            .toList();
    HistoryHeader header =
        new HistoryHeader(
            schemaText,
            plans.stream().map(Plan::text).toList(),
            first.getLong("clock_error_us", 0));
    first.rejectUnknownFields();
    HistoryModel model =
        new HistoryModel(SchemaFile.parse(schemaFile.toString(), schemaText), plans);
    try (HistoryRecorder recorder =
        new HistoryRecorder(header, model, Files.newOutputStream(output), null)) {
      for (JsonFields line = readLine(); line != null; line = readLine()) {
        recorder.record(new JsonEventParser(model, line).parseEvent());
      }
    }
  }

  private @Nullable JsonFields readLine() throws IOException {
    if (parser.nextToken() == null) {
      return null;
    }
    lineNumber = parser.currentTokenLocation().getLineNr();
    return new JsonFields(MAPPER.<JsonNode>readTree(parser));
  }
}
