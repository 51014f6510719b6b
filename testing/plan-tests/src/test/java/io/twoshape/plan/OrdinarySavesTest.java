package io.twoshape.plan;

import static io.twoshape.plan.Examples.SHIPMENTS;
import static io.twoshape.plan.Examples.createMapper;
import static io.twoshape.plan.Examples.createPlan;
import static io.twoshape.plan.Examples.omitNulls;
import static io.twoshape.plan.Examples.parseRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twoshape.core.row.Row;
import io.twoshape.core.schema.Migration.Stage;
import io.twoshape.core.schema.RecordMapper;
import io.twoshape.core.schema.RecordMapper.Finding;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Small edits and clearing writes, in one shape, of what a client wrote in the other. */
class OrdinarySavesTest {
  private static final RecordMapper DUAL = createDualMapper(Examples.SPLIT_ADDRESS);
  private static final Row FIELDS =
      parseRow(
          "{'street':'12 Elm St','unit':'behind the shed','city':'Salem','region':'OR','postal_code':'97301','country':'US'}");

  @ParameterizedTest
  @CsvSource({
    "postal_code, 97302",
    "postal_code, 97301-1234",
    "street, 112 Elm St",
    "street, 4800 Martin Luther King Jr Boulevard",
    "city, West Salem",
    "region, Oregon",
    "country, USA"
  })
  void editInsideOneFieldChangesOnlyThatField(String field, String value) {
    byte[] record = replaceText(DUAL.put(null, "v2", FIELDS, 1), FIELDS.getText(field), value);
    Row expected = FIELDS.toBuilder().set(field, value).build();
    assertThat(DUAL.read(record, "v2").toMap()).isEqualTo(expected.toMap());
    assertThat(DUAL.inspect(record)).isEqualTo(Finding.CLEAN);
    assertThat(DUAL.read(replaceText(record, value, FIELDS.getText(field)), "v2"))
        .isEqualTo(FIELDS);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          # Two fields, a new part, a deleted part, and a word between two fields.
          {'street':'1 Elm St','unit':'by the shed','city':'Salem'} | 2 Elm St, by the shed, Keizer
          {'street':'1 Elm St','unit':'by the shed','city':'Salem'} | 1 Elm St, by the shed, Salem, ring twice
          {'street':'1 Elm St','unit':'by the shed','city':'Salem'} | 1 Elm St, Salem
          {'unit':'by the shed','region':'OR','postal_code':'97301'} | by the shed, OR x 97301
          # The text may fill a null field.
          {'unit':'by the shed','postal_code':'97301'} | by the shed, OR 97301
          # The translator finds another field.
          {'street':'1 Elm St','city':'Salem','region':'OR','postal_code':'97301'} | 1 Elm St Apt 4, Salem, OR 97301
          # The translator gives the value to another field, or to none.
          {'street':'410 Alder St','city':'Portland','region':'OR','postal_code':'97205'} | 410 Alder St, Portland, OR USA
          {'street':'410 Alder St','city':'Portland','region':'OR','postal_code':'97205'} | 410 Alder St, Portland, OR 97205 leave at rear dock
          {'street':'410 Alder St','city':'Portland','region':'OR','country':'USA'} | 410 Alder St, Portland, OR, 97205
          {'street':'410 Alder St','city':'Portland','postal_code':'97205'} | 410 Alder St, Portland, Maine
          {'street':'410 Alder St','unit':'Apt 4','city':'Portland','region':'OR'} | 410 Alder St, Beaverton, Portland, OR
          {'street':'1 Elm St','unit':'by the shed','city':'Salem','region':'OR','postal_code':'97301'} | 1 Elm St, by the shed, Salem, OR USA
          {'street':'1 Elm St','unit':'by the shed','city':'Salem','region':'OR','postal_code':'97301'} | 1 Elm St, by the old shed, Salem, OR 97301
          {'street':'Lindenweg 4','city':'Bonn','postal_code':'53111','country':'DE'} | Lindenweg 4, 53111 Bonn bitte klingeln, DE
          {'street':'Lindenweg 4','city':'Bonn','postal_code':'53111','country':'DE'} | Lindenweg 4 bei Meier, 53111 Bonn, DE
          {'street':'27 Albion Road','city':'Leeds','postal_code':'LS1 5AT'} | 27 Albion Road, Leeds, West Yorkshire
          # The text is a replacement.
          {'city':'Salem'} | unknown
          """)
  void anyOtherEditIsTranslatedAsNewText(String fields, String text) {
    Row edit = Row.of("address", text);
    byte[] record = DUAL.patch(DUAL.put(null, "v2", parseRow(fields), 1), "v1", edit, 2);
    assertThat(DUAL.read(record, "v2").toMap())
        .isEqualTo(Examples.SPLIT_ADDRESS.translateUp(edit).toMap());
  }

  @ParameterizedTest
  @CsvSource({
    "street, 14 Queen Street",
    "street, 12 Victoria Road",
    "postal_code, 1011",
    "unit, 4B"
  })
  void editIsCarriedInACountryThatTheTranslatorLacks(String field, String value) {
    Row fields =
        parseRow(
            "{'street':'12 Queen Street','unit':'3B','city':'Auckland','postal_code':'1010','country':'New Zealand'}");

    byte[] record = replaceText(DUAL.put(null, "v2", fields, 1), fields.getText(field), value);

    assertThat(DUAL.read(record, "v2")).isEqualTo(fields.toBuilder().set(field, value).build());
  }

  @Test
  void editIsCarriedAcrossASplitAtASeparator() {
    RecordMapper mapper =
        createDualMapper(
            createPlan(
                SHIPMENTS,
                "split_column: {column: recipient, into: [first, last], separator: ' '}"));
    byte[] record = mapper.put(null, "v2", parseRow("{'first':'Mary Ann','last':'Lee'}"), 1);
    assertThat(
            mapper.read(mapper.patch(record, "v1", Row.of("recipient", "Mary Ann Lea"), 2), "v2"))
        .isEqualTo(parseRow("{'first':'Mary Ann','last':'Lea'}"));
  }

  @Test
  void onlyAPatchOfAllSevenColumnsClearsUnparsedText() {
    byte[] record = DUAL.put(null, "v1", Row.of("address", "ask at the gate"), 1);
    Row nulls = Examples.SPLIT_ADDRESS.translateUp(Row.of("address", null));
    assertThatThrownBy(() -> DUAL.put(record, "v2", nulls, 2))
        .hasMessageContaining("PATCH all 7 columns to null");
    assertThatThrownBy(() -> DUAL.patch(record, "v2", Row.of("address_unparsed", null), 2))
        .hasMessageContaining("PATCH all 7 columns to null");
    assertThatThrownBy(
            () -> DUAL.patch(record, "v2", nulls.toBuilder().set("city", "X").build(), 2))
        .hasMessageContaining("at least street, city");
    assertThat(DUAL.read(DUAL.patch(record, "v2", nulls, 2), "v1"))
        .isEqualTo(Row.of("address", null));
  }

  @Test
  void targetWriteThatNamesAllColumnsRepairsAnUntranslatableRow() {
    RecordMapper mapper =
        createDualMapper(
            createPlan(
                SHIPMENTS,
                "split_column: {column: notes, into: [low, high], unparsed: rest, translator: range}"));
    byte[] record = RecordMappers.create(SHIPMENTS).put(null, "v1", Row.of("notes", "defect"), 1);
    Row fields = parseRow("{'low':'1','high':'2','rest':null}");
    assertThatThrownBy(() -> mapper.put(record, "v2", omitNulls(fields), 2))
        .hasMessageContaining("cannot translate [notes]");
    byte[] repaired = mapper.patch(record, "v2", fields, 2);
    assertThat(mapper.read(repaired, "v1")).isEqualTo(Row.of("notes", "1..2"));
    assertThat(mapper.inspect(repaired)).isEqualTo(Finding.CLEAN);
  }

  private static byte[] replaceText(byte[] record, String original, String replacement) {
    Row edited =
        Row.of(
            "address", DUAL.read(record, "v1").getText("address").replace(original, replacement));
    byte[] result = DUAL.patch(record, "v1", edited, 2);
    assertThat(DUAL.read(result, "v1")).isEqualTo(edited);
    return result;
  }

  private static RecordMapper createDualMapper(Plan plan) {
    return createMapper(plan.attach(SHIPMENTS, 2), Stage.DUAL);
  }
}
