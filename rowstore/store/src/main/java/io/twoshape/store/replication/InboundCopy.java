package io.twoshape.store.replication;

import io.twoshape.core.runtime.ChunkSource;
import io.twoshape.raft.FileTransfer;
import io.twoshape.store.shard.LeaderLog;
import io.twoshape.store.shard.ShardContext;
import io.twoshape.store.state.ShardCommand;
import io.twoshape.store.state.ShardImage;
import io.twoshape.store.state.Timelines;
import io.twoshape.store.storage.CopyCursor;
import io.twoshape.store.storage.CopyImport;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Receives a site copy on the standby's leader. The rows cross the link once, and are relayed to
 * the followers as they arrive. A follower that missed some gets the rest from the leader's staged
 * files. Once a majority has them staged, one log entry activates them.
 */
final class InboundCopy {
  private final ShardContext shard;
  private final FileTransfer fileTransfer;
  private final LeaderLog log;
  private final ReceivedCopy received;
  private final Map<Integer, FileTransfer.Handle> relaysByNodeId = new TreeMap<>();
  private final Set<Integer> stagedFollowerIds = new HashSet<>();
  private final Set<Integer> acceptingFollowerIds = new HashSet<>();
  private final Set<Integer> lateFollowerIds = new HashSet<>();
  private @Nullable Timelines primaryTimelines;
  private long proposedPosition;
  private boolean copyTracksWrites;

  InboundCopy(ShardContext shard, FileTransfer fileTransfer, LeaderLog log, ReceivedCopy received) {
    this.shard = shard;
    this.fileTransfer = fileTransfer;
    this.log = log;
    this.received = received;
    received.setListener(this::relayStagedCopy);
    relayStagedCopy();
  }

  CopyStatus getStatus() {
    ShardImage image = received.findImage();
    return new CopyStatus(
        image != null && (isRunning() || isNewer(image)) ? image.position() : 0, isRunning());
  }

  private boolean isRunning() {
    return received.isReceiving() || !relaysByNodeId.isEmpty() || isProposed();
  }

  /**
   * Returns whether an uncommitted entry will replace the state, so nothing may be appended after
   * it.
   */
  boolean isProposed() {
    return proposedPosition > shard.state().getPosition();
  }

  /**
   * Continues the interrupted copy if possible, or begins the offered one. Returns null to refuse.
   */
  FileTransfer.@Nullable Acceptance accept(CopyHeader header) {
    ShardImage image = header.image();
    if (isRunning() || !isNewer(image)) {
      return null;
    }
    if (header.trackingWrites()) {
      received.deleteThrough(image.position());
    }
    primaryTimelines = image.timelines();
    received.deleteIfAbandoned(primaryTimelines);
    CopyCursor start = CopyCursor.START;
    CopyImport partial = received.findImport();
    ShardImage partialImage = received.findImage();
    if (partial != null
        && partialImage != null
        && isNewer(partialImage)
        && image.continuesFrom(partialImage)
        && partialImage.position() >= header.basePositionMin()
        && partial.getBase().acceptsRowsFrom(image.position(), image.rewritePosition())) {
      image = partialImage;
      start = partial.getRewoundCursor();
    }
    stagedFollowerIds.clear();
    lateFollowerIds.clear();
    copyTracksWrites = header.trackingWrites();
    ForwardingSink sink =
        new ForwardingSink(
            received.openSink(image, shard.state().getPosition()),
            forwarding -> restartFailedRelays(forwarding, header));
    for (int nodeId : listFollowerIds()) {
      startRelay(
          nodeId,
          image,
          start,
          header.trackingWrites(),
          sink.addBranch(null, () -> cancelRelay(nodeId)));
    }
    return ReceivedCopy.createAcceptance(sink, image, start);
  }

  void cancelRelays() {
    List.copyOf(relaysByNodeId.keySet()).forEach(this::cancelRelay);
  }

  // Both sites share one history, so a later position from the other site's term as primary
  // contains all of this one.
  private boolean isNewer(ShardImage image) {
    return log.isOpen()
        && !log.isPrimary()
        && !log.isSuspended()
        && image.position() > log.getPosition()
        && image.incarnations().get(shard.getSite()) <= shard.group().getIncarnation()
        && image.epoch().primarySite() != shard.getSite();
  }

  /**
   * Lets followers catch up while a tracking copy waits, if too few still receive it. After its
   * end, the retained changes would have to outlast that relay.
   */
  private void restartFailedRelays(ForwardingSink sink, CopyHeader header) {
    ShardImage image = header.image();
    CopyImport partial = received.findImport();
    if (!header.trackingWrites()
        || partial == null
        || partial.getBase().position() != image.position()
        || !isNewer(image)) {
      return;
    }
    for (int nodeId : listFollowerIds()) {
      if (!hasMajorityWith(relaysByNodeId.keySet())
          && !relaysByNodeId.containsKey(nodeId)
          && isHealthy(nodeId)) {
        startRelay(
            nodeId,
            image,
            CopyCursor.START,
            true,
            sink.addBranch(partial.exportStoredRows(), () -> cancelRelay(nodeId)));
      }
    }
  }

  private void relayStagedCopy() {
    ShardImage image = received.findStagedImage();
    if (image == null || !isNewer(image)) {
      return;
    }
    for (int nodeId : listFollowerIds()) {
      ChunkSource source =
          stagedFollowerIds.contains(nodeId) || relaysByNodeId.containsKey(nodeId)
              ? null
              : shard.state().getStorage().getCopies().exportStagedCopy(image.position());
      if (source != null) {
        lateFollowerIds.add(nodeId);
        startRelay(nodeId, image, CopyCursor.START, false, source);
      }
    }
    proposeIfStaged();
  }

  private void startRelay(
      int nodeId, ShardImage image, CopyCursor start, boolean trackingWrites, ChunkSource source) {
    var relay = new CopyHeader.Relay(shard.state().getPosition(), start, primaryTimelines);
    byte[] header =
        CopyHeader.CODEC.encode(
            new CopyHeader(shard.index(), image, image.position(), trackingWrites, relay));
    FileTransfer transfers = fileTransfer;
    acceptingFollowerIds.remove(nodeId);
    relaysByNodeId.put(
        nodeId,
        transfers.send(
            nodeId,
            CopyHeader.TRANSFER_KIND,
            header,
            source,
            reply -> {
              acceptingFollowerIds.add(nodeId);
              source.seek(CopyHeader.Reply.CODEC.decode(reply).cursor());
            },
            staged -> onRelayDone(nodeId, staged, source.isForwarding())));
  }

  private void cancelRelay(int nodeId) {
    FileTransfer.Handle relay = relaysByNodeId.remove(nodeId);
    if (relay != null) {
      relay.cancel();
    }
  }

  private void onRelayDone(int nodeId, boolean staged, boolean forwarded) {
    relaysByNodeId.remove(nodeId);
    if (staged) {
      stagedFollowerIds.add(nodeId);
    }
    proposeIfStaged();
    if (forwarded && !isRunning()) {
      relayStagedCopy();
    }
  }

  private void proposeIfStaged() {
    ShardImage image = received.findStagedImage();
    // Waiting for a silent follower's timeout could outlast the retained changes after every copy.
    if (image == null
        || isProposed()
        || relaysByNodeId.keySet().stream().anyMatch(this::isAwaited)) {
      return;
    }
    // The voters may have changed during the relay.
    if (hasMajorityWith(stagedFollowerIds) && isNewer(image)) {
      cancelRelays();
      proposedPosition = image.position();
      log.propose(new ShardCommand.InstallCopy(image));
    }
  }

  /** A copy tracks writes because sending the whole shard outlasts the retained changes. */
  private boolean isAwaited(int nodeId) {
    return isResponsive(nodeId) && !(copyTracksWrites && lateFollowerIds.contains(nodeId));
  }

  private boolean isResponsive(int nodeId) {
    return acceptingFollowerIds.contains(nodeId) || isHealthy(nodeId);
  }

  private boolean isHealthy(int nodeId) {
    return shard.group().getStatus().healthyMembers().contains(nodeId);
  }

  private boolean hasMajorityWith(Set<Integer> followerIds) {
    List<Integer> voterIds = listVoterIds();
    return 2 * voterIds.stream().filter(id -> isSelf(id) || followerIds.contains(id)).count()
        > voterIds.size();
  }

  private List<Integer> listFollowerIds() {
    return listVoterIds().stream().filter(nodeId -> !isSelf(nodeId)).toList();
  }

  private List<Integer> listVoterIds() {
    return shard.group().getStatus().membership().voters();
  }

  private boolean isSelf(int nodeId) {
    return nodeId == shard.getNodeId();
  }
}
