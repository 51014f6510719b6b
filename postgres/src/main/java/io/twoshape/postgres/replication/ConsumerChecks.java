package io.twoshape.postgres.replication;

import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.check.Check;
import io.twoshape.postgres.check.Finding;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.SqlSession;
import io.twoshape.postgres.term.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Finds why a user's slot or publication of {@code source} could not continue at the target. */
record ConsumerChecks(Shard shard, Site sourceSite, SqlSession source, SqlSession target) {
  static boolean isSameServer(SqlSession first, SqlSession second) {
    String query = "SELECT pg_postmaster_start_time()";
    return first.queryTexts(query).equals(second.queryTexts(query));
  }

  static String describeUnmovedSlot(Shard shard, Site primary, SlotMirror mirror) {
    return createUnmovedFinding(shard, primary, mirror).formatLine();
  }

  /** Returns the slots whose output plugin the target's server cannot load. */
  List<Finding> listMissingPlugins() {
    List<Finding> findings = new ArrayList<>();
    for (UserSlot slot : UserSlot.readSlots(source).values()) {
      if (slot.plugin().equals("pgoutput")) {
        continue;
      }
      try {
        target.execute(
            "SELECT pg_drop_replication_slot(slot_name) FROM pg_create_logical_replication_slot('twoshape_trial_' || pg_backend_pid(), ?, true)",
            slot.plugin());
      } catch (DatabaseException e) {
        findings.add(
            locateAtTarget(
                Check.SLOT_PLUGIN.createFinding(slot.name(), slot.plugin(), e.getMessage())));
      }
    }
    return findings;
  }

  /** Returns the slots whose consumer's options are not visible now. */
  List<Finding> listUnseenConsumers() {
    return UserSlot.readSlots(source).values().stream()
        .filter(slot -> slot.filtersOrigin() == null)
        .map(
            slot -> Check.UNSEEN_CONSUMER.createFinding(slot.name()).addLocation(shard, sourceSite))
        .toList();
  }

  /** Returns the slots whose name another slot of the target's server has. */
  List<Finding> listNameConflicts() {
    List<String> names =
        target.queryTexts(
            "SELECT slot_name FROM pg_replication_slots WHERE slot_name = ANY (?::name[])",
            List.copyOf(UserSlot.readSlots(source).keySet()));
    // Two databases of one server list the same slot.
    return names.isEmpty() || isSameServer(source, target)
        ? List.of()
        : names.stream()
            .map(name -> locateAtTarget(Check.SLOT_NAME_IN_USE.createFinding(name)))
            .toList();
  }

  /** Returns why a consumer could not continue after a cutover now. */
  List<Finding> listCutoverBlockers() {
    List<Finding> blockers = new ArrayList<>();
    if (Publications.hasPublications(source) || Publications.hasPublications(target)) {
      new Publications(source, target)
          .listDifferences()
          .forEach(finding -> blockers.add(locateAtTarget(finding)));
      blockers.addAll(listCopyingSubscribers());
    }
    Map<String, SlotMirror> mirrors = SlotMirror.readMirrors(target);
    for (UserSlot slot : UserSlot.readSlots(source).values()) {
      SlotMirror.recordOriginFilter(slot, target);
      findMirrorBlocker(slot, Optional.ofNullable(mirrors.get(slot.name())))
          .ifPresent(finding -> blockers.add(finding.addLocation(shard, sourceSite)));
    }
    // Only such a mirror has every change for its consumer.
    for (SlotMirror mirror : SlotMirror.readMirrors(source).values()) {
      if (mirror.isRetained()
          || !mirror.hasSameSources()
          || !UserSlot.readSlots(target).containsKey(mirror.name())) {
        blockers.add(createUnmovedFinding(shard, sourceSite, mirror));
      }
    }
    return blockers;
  }

  private static Optional<Finding> findMirrorBlocker(UserSlot slot, Optional<SlotMirror> found) {
    SlotMirror mirror = found.filter(each -> each.isUsableFor(slot)).orElse(null);
    if (mirror == null) {
      return Optional.of(Check.SLOT_MIRROR_PENDING.createFinding(slot.name()));
    }
    // consumer-blockers.sql judges a consumer that is streaming now.
    boolean isStreaming = slot.filtersOrigin() != null;
    if (!isStreaming && Boolean.TRUE.equals(mirror.filtersOrigin())) {
      return Optional.of(Check.ORIGIN_FILTER.createFinding(slot.name()));
    }
    // The mirror's record is all that remains if the source is then lost.
    if (!mirror.isComplete()) {
      return Optional.of(
          Check.CONSUMER_LAG.createFinding(slot.name(), mirror.requiredLsn().asString()));
    }
    // This warning comes last, so that its waiver hides no error.
    return isStreaming || mirror.filtersOrigin() != null
        ? Optional.empty()
        : Optional.of(Check.UNSEEN_CONSUMER.createFinding(slot.name()));
  }

  /** The driver's own subscription has such slots only while its standby lacks a table. */
  private List<Finding> listCopyingSubscribers() {
    if (target.queryBoolean(
        "SELECT EXISTS (SELECT FROM pg_subscription_rel WHERE srsubstate <> 'r')")) {
      return List.of();
    }
    return source
        .queryTexts(
            "SELECT slot_name FROM pg_replication_slots WHERE database = current_database() AND slot_name ~ '^pg_\\d+_sync_'")
        .stream()
        .map(name -> Check.SUBSCRIBER_COPYING.createFinding(name).addLocation(shard, sourceSite))
        .toList();
  }

  private static Finding createUnmovedFinding(Shard shard, Site primary, SlotMirror mirror) {
    return Check.SLOT_NOT_MOVED
        .createFinding(mirror.name(), shard.index(), mirror.slotName())
        .addLocation(shard, primary);
  }

  private Finding locateAtTarget(Finding finding) {
    return finding.addLocation(shard, sourceSite.getOther());
  }
}
