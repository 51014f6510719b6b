package io.twoshape.storenode.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.twoshape.client.routing.CallOutcome;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.VersionedRow;
import io.twoshape.plan.format.RowJson;
import io.twoshape.protocol.Result;
import io.twoshape.server.http.HttpExchange;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Writes replies with Jackson's streaming API, which the data path needs for speed. */
final class RowReplies {
  interface FieldWriter {
    void writeFields(JsonGenerator json) throws IOException;
  }

  private RowReplies() {}

  static void sendObject(HttpExchange exchange, FieldWriter writer) {
    ByteArrayOutputStream content = new ByteArrayOutputStream(512);
    try (JsonGenerator json = RowJson.FACTORY.createGenerator(content)) {
      json.writeStartObject();
      writer.writeFields(json);
      json.writeEndObject();
      json.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    exchange.send(HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_JSON, content.toByteArray());
  }

  static void writeRowFields(JsonGenerator json, VersionedRow row) throws IOException {
    json.writeStringField("key", row.key());
    json.writeNumberField("version", row.version());
    json.writeFieldName("row");
    RowJson.writeInteroperable(json, row.columns());
  }

  static void setVersionHeader(HttpExchange exchange, long version) {
    exchange.setResponseHeader(HttpHeaderNames.ETAG, "\"" + version + "\"");
  }

  static void sendRefusal(HttpExchange exchange, CallOutcome outcome) {
    Result.Refused refused = (Result.Refused) outcome.result();
    if (refused.code() == ErrorCode.VERSION_MISMATCH && refused.detail() != Mutation.ABSENT) {
      setVersionHeader(exchange, refused.detail());
    }
    exchange.setReplyEpoch(outcome.epoch().number());
    exchange.sendError(refused.code(), refused.message());
  }
}
