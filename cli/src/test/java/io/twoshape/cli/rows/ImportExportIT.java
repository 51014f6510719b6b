package io.twoshape.cli.rows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.twoshape.cli.Installation;
import io.twoshape.cli.support.CommandRun;
import io.twoshape.cli.support.TestCluster;
import io.twoshape.core.cluster.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImportExportIT {
  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void startCluster() {
    cluster = TestCluster.start(directory.resolve("cluster"));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void correctsUnparsedRowsUnlessTheyHaveANewerEdit() throws IOException {
    String validRows =
        IntStream.range(0, 20_000).mapToObj(i -> "k" + i + ",x\n").collect(Collectors.joining());
    assertThat(importCsv(2, "id,address\n" + validRows + "k7,y\n").errors())
        .contains("rows.csv:20002: duplicate key: line 9");
    assertThat(cluster.runCommand(0, "export").output()).isEmpty();

    importCsv(0, "id,address\na,rear dock\nb,side gate\nc,\"1 Elm St, Boston, MA 02108\"\n");
    Path plan = Installation.resolvePath("examples/split-address.yaml");
    long epoch = cluster.getStatus().epoch();
    assertThat(cluster.runCommand(0, "plan check " + plan).output())
        .contains("Left unparsed: 2 rows (66.7%)", "\"postal_code\":\"02108\"");
    assertThat(cluster.getStatus().epoch()).isEqualTo(epoch);
    cluster.runCommand(0, "migrate start " + plan);
    cluster.runCommand(0, "migrate advance");

    String exported = cluster.runCommand(0, "export --shape v2 --unparsed --format csv").output();
    assertThat(exported).hasLineCount(3);
    importCsv(0, "id,address\nb,newer edit\n");
    String corrected = exported.replace(",,,,,,side gate", "3 Oak St,,Salem,,,,");
    assertThat(importCsv(2, corrected.replace(",,,,,,rear dock", ",,Salem,,,,")).errors())
        .contains("at least street, city");
    assertThat(importCsv(2, corrected.replace("rear dock", "")).errors())
        .contains("at least street, city");
    String emptyAddress =
        "id,street,unit,city,region,postal_code,country,address_unparsed\na,,,,,,,\n";
    assertThat(importCsv(2, emptyAddress).errors()).contains("at least street, city");
    assertThat(importCsv(0, corrected.replace(",,,,,,rear dock", "2 Oak St,,Salem,,,,")).output())
        .contains("Imported 1 row ", "Skipped 1 row ");
    assertThat(cluster.runCommand(0, "export --shape v1").output().lines())
        .containsExactlyInAnyOrder(
            "{\"id\":\"a\",\"address\":\"2 Oak St, Salem\"}",
            "{\"id\":\"b\",\"address\":\"newer edit\"}",
            "{\"id\":\"c\",\"address\":\"1 Elm St, Boston, MA 02108\"}");
  }

  @Test
  void importsIntoFurtherTablesAndMigratesOneTwice() throws IOException {
    assertImportChangesOnlyNamedValues();

    Path examples = Installation.resolvePath("examples");
    cluster.runCommand(0, "table create " + examples.resolve("customers.yaml"));
    cluster.runCommand(0, "import --table customers --generate 3000");
    cluster.runCommand(0, "import --table customers " + examples.resolve("customers.csv"));
    for (String plan : List.of("customers-v2.yaml", "customers-v3.yaml")) {
      assertThat(
              cluster.runCommand(0, "plan check --sample 500 " + examples.resolve(plan)).output())
          .contains("Failed: 0 rows");
      cluster.runCommand(0, "migrate start " + examples.resolve(plan));
      cluster.runCommand(0, "migrate advance --to contract --force --accept-loss");
      cluster.waitUntil(status -> status.migration().finished());
    }
    assertThat(cluster.getStatus().primarySite()).isEqualTo(Site.A);
    assertThat(cluster.runCommand(0, "export --table customers --format csv").output().lines())
        .hasSize(3001)
        .contains("1,Mary Lee,mal,example.com,02108,1999,true,standard");

    assertAll(this::assertSkippedInsertSkipsNoOtherRow, this::assertImportRepairsFailedRows);

    cluster.runCommand(0, "cluster stop");
    assertThat(cluster.runCommand(1, "export --table customers").errors())
        .contains("is running. Run 'twoshape cluster start'");
  }

  private void assertImportChangesOnlyNamedValues() throws IOException {
    Path schema =
        Files.writeString(
            directory.resolve("parcels.yaml"),
            "{table: parcels, shape: v1, key: {name: id, type: integer}, columns:"
                + " [{name: charge, type: integer, nullable: false}, {name: note, type: text}]}");
    cluster.runCommand(0, "table create " + schema);
    importParcels(0, "", "id,charge,note\n1,10,a\n2,20,b\n3,30,c\n");

    importParcels(0, "", "id,charge\n1,11\n4,40\n");
    importParcels(0, "", "id,note\n2,corrected\n");
    importParcels(0, "--replace ", "id,charge\n3,33\n");
    assertThat(importParcels(2, "", "id,note\n1,unwritten\n5,new\n").errors())
        .contains("parcels.csv:3: column 'charge' is required");
    assertThat(cluster.runCommand(0, "import --table parcels --generate 500").output())
        .contains("Imported 496 rows", "Skipped 4 rows that existed already");

    Path exported = directory.resolve("exported.tsv");
    cluster.runCommand(0, "export --table parcels --output " + exported);
    assertThat(Files.readAllLines(exported))
        .hasSize(501)
        .contains("1\t11\ta", "2\t20\tcorrected", "3\t33\t\\A", "4\t40\t\\A");
  }

  private void assertSkippedInsertSkipsNoOtherRow() throws IOException {
    Path file =
        Files.write(
            directory.resolve("parcels.jsonl"),
            IntStream.range(100, 200)
                .mapToObj(
                    id ->
                        "{\"id\":%d,\"charge\":1%s}"
                            .formatted(id, id % 2 == 0 ? ",\"_version\":0" : ""))
                .toList());
    assertThat(cluster.runCommand(0, "import --table parcels " + file).output())
        .contains("Imported 50 rows", "Skipped 50 rows");
  }

  /** The files lack the required column charge, so validation reads the untranslatable rows. */
  private void assertImportRepairsFailedRows() throws IOException {
    Path plan =
        Files.writeString(
            directory.resolve("bays.yaml"),
            "{name: bays, table: parcels, from: v1, to: v2, operations: [{transform:"
                + " {columns: [note], into: [{name: bay, type: integer}],"
                + " up: {bay: int(note)}, down: {note: string(bay)}}}]}");
    cluster.runCommand(0, "migrate start " + plan);
    cluster.runCommand(0, "migrate advance --to dual-shape");

    importParcels(0, "", "id,note\n1,7\n");
    importParcels(0, "", "id,bay\n2,8\n");
    assertThat(cluster.runCommand(0, "export --table parcels --format csv").output().lines())
        .contains("1,11,7", "2,20,8");
  }

  private CommandRun importParcels(int expectedExitStatus, String options, String text)
      throws IOException {
    Path file = Files.writeString(directory.resolve("parcels.csv"), text);
    return cluster.runCommand(expectedExitStatus, "import --table parcels " + options + file);
  }

  private CommandRun importCsv(int expectedExitStatus, String text) throws IOException {
    return cluster.runCommand(
        expectedExitStatus, "import " + Files.writeString(directory.resolve("rows.csv"), text));
  }
}
