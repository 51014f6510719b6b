package io.twoshape.checker.format;

import io.twoshape.checker.history.Event;
import io.twoshape.checker.history.Outcome;
import io.twoshape.checker.model.HistoryModel;
import io.twoshape.core.cluster.Site;
import io.twoshape.core.epoch.EpochSummary;
import io.twoshape.core.epoch.Phase;
import io.twoshape.core.row.ErrorCode;
import io.twoshape.core.row.Mutation;
import io.twoshape.core.row.Row;
import io.twoshape.plan.format.RowJson;
import java.io.IOException;

/** Converts one line of a JSON Lines history to an event. */
final class JsonEventParser {
  private enum Type {
    LOAD,
    READ,
    REFUSED_READ,
    PUT,
    PATCH,
    DELETE,
    STEP,
    AUDIT_ROW,
    AUDIT
  }

  private enum OutcomeType {
    ACKNOWLEDGED,
    REFUSED,
    UNANSWERED
  }

  private final HistoryModel model;
  private final JsonFields fields;

  JsonEventParser(HistoryModel model, JsonFields fields) {
    this.model = model;
    this.fields = fields;
  }

  Event parseEvent() throws IOException {
    Type type = fields.getEnum("type", Type.class);
    Event event =
        switch (type) {
          case LOAD -> parseLoad();
          case READ -> parseRead();
          case REFUSED_READ -> parseRefusedRead();
          case PUT, PATCH, DELETE -> parseWrite(Mutation.Kind.valueOf(type.name()));
          case STEP -> parseStep();
          case AUDIT_ROW -> parseAuditRow();
          case AUDIT ->
              new Event.Audit(
                  fields.getInt("audit"), getTable(), getShape(), getSent(), getCompleted());
        };
    fields.rejectUnknownFields();
    return event;
  }

  private Event parseLoad() throws IOException {
    long version = fields.getLong("version", Event.UNKNOWN_VERSION);
    return new Event.Load(getTable(), getShape(), getKey(), version, parseRow());
  }

  private Event parseRefusedRead() {
    long epoch = fields.getLong("epoch");
    return new Event.RefusedRead(
        getClient(), getSent(), getCompleted(), getTable(), getShape(), getKey(), epoch);
  }

  private Event parseStep() {
    return new Event.Step(
        fields.getEnum("kind", Event.Step.Kind.class),
        getSent(),
        getCompleted(),
        fields.getFlag("switch_attempted"),
        fields.parseObject("before", JsonEventParser::parseEpoch),
        fields.parseObject("after", JsonEventParser::parseEpoch),
        fields.hasField("plan") ? fields.getInt("plan") : 0);
  }

  private Event parseAuditRow() throws IOException {
    long version = fields.getLong("version");
    return new Event.AuditRow(
        fields.getInt("audit"), getTable(), getShape(), getKey(), version, parseRow());
  }

  private Event parseRead() throws IOException {
    long version = fields.getLong("version");
    return new Event.Read(
        getClient(),
        getSent(),
        getCompleted(),
        getTable(),
        getShape(),
        getKey(),
        version,
        version == Mutation.ABSENT ? Row.EMPTY : parseRow());
  }

  private Event parseWrite(Mutation.Kind kind) throws IOException {
    Mutation mutation =
        new Mutation(
            kind,
            getKey(),
            kind == Mutation.Kind.DELETE ? Row.EMPTY : parseRow(),
            fields.getLong("expected_version", Mutation.ANY_VERSION));
    Event.Probe probe =
        fields.hasField("probe")
            ? fields.parseObject(
                "probe",
                target ->
                    new Event.Probe(target.getEnum("site", Site.class), target.getLong("epoch")))
            : null;
    return new Event.Write(
        getClient(),
        fields.getLong("intended_us", getSent()),
        getSent(),
        getCompleted(),
        getTable(),
        getShape(),
        mutation,
        parseOutcome(),
        fields.getFlag("frozen"),
        probe);
  }

  private Outcome parseOutcome() {
    return switch (fields.getEnum("outcome", OutcomeType.class)) {
      case ACKNOWLEDGED ->
          new Outcome.Acknowledged(
              fields.getLong("version"),
              fields.getLong("epoch", Outcome.Acknowledged.UNKNOWN_EPOCH),
              fields.getEnum("site", Site.class));
      case REFUSED ->
          new Outcome.Refused(
              fields.getEnum("code", ErrorCode.class),
              fields.getLong("version", Event.UNKNOWN_VERSION));
      case UNANSWERED -> new Outcome.Unanswered();
    };
  }

  private static EpochSummary parseEpoch(JsonFields epoch) {
    return new EpochSummary(
        epoch.getLong("epoch"),
        epoch.getEnum("phase", Phase.class),
        epoch.getEnum("primary_site", Site.class),
        epoch.getFlag("sealed"));
  }

  private Row parseRow() throws IOException {
    return RowJson.read(
        fields.getObject("row").traverse(), model.getShape(getTable(), getShape()).getShape());
  }

  private int getClient() {
    return fields.getInt("client");
  }

  private long getSent() {
    return fields.getLong("sent_us");
  }

  private long getCompleted() {
    return fields.getLong("completed_us");
  }

  private String getTable() {
    return fields.getText("table");
  }

  private String getShape() {
    return fields.getText("shape");
  }

  private String getKey() {
    return fields.getText("key");
  }
}
