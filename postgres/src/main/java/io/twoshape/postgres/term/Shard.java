package io.twoshape.postgres.term;

import com.google.common.hash.Hashing;
import io.twoshape.core.cluster.Site;
import io.twoshape.postgres.sql.DatabaseException;
import io.twoshape.postgres.sql.DatabaseUrl;
import io.twoshape.postgres.sql.LoginLimiter;
import io.twoshape.server.ClusterIds;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * One shard's databases.
 *
 * @param urls has no site B in a topology that only changes schemas
 * @param hostIndex how many shards with a lower index have a database on one of this one's hosts
 */
public record Shard(String clusterId, int index, Map<Site, DatabaseUrl> urls, int hostIndex) {
  public Shard(String clusterId, int index, Map<Site, DatabaseUrl> urls) {
    this(clusterId, index, urls, 0);
  }

  /** Returns the shard that follows {@code earlierShards}. */
  public static Shard createNext(
      String clusterId, List<Shard> earlierShards, Map<Site, DatabaseUrl> urls) {
    List<String> hosts = listHosts(urls);
    long hostIndex =
        earlierShards.stream()
            .filter(shard -> !Collections.disjoint(hosts, listHosts(shard.urls)))
            .count();
    return new Shard(clusterId, earlierShards.size(), urls, (int) hostIndex);
  }

  private static List<String> listHosts(Map<Site, DatabaseUrl> urls) {
    return urls.values().stream()
        .flatMap(url -> url.addresses().stream())
        .map(DatabaseUrl.Address::host)
        .toList();
  }

  public List<Site> listSites() {
    return urls.keySet().stream().sorted().toList();
  }

  public DatabaseUrl getUrl(Site site) {
    DatabaseUrl url = urls.get(site);
    if (url == null) {
      throw new DatabaseException("the topology names no database at site " + site);
    }
    return url;
  }

  public LoginLimiter getLoginLimiter(Site site) {
    return LoginLimiter.getShared(clusterId, getUrl(site));
  }

  /** Returns how many of {@code shards} use this one's server at {@code site}. */
  public long countShardsOnServer(Site site, List<Shard> shards) {
    DatabaseUrl url = getUrl(site);
    return shards.stream()
        .map(each -> each.getUrl(site))
        .filter(each -> each.addresses().equals(url.addresses()))
        .count();
  }

  /** Returns what a database records, so that no other cluster, shard or site can steer it. */
  public String formatIdentity(Site site) {
    return "shard " + index + " at site " + site + " of cluster " + clusterId;
  }

  /** Slot names are unique in a server, which may hold several of the databases. */
  public String formatSlotName(Site site) {
    return "twoshape_" + shortenId(ClusterIds.getOwnerId(clusterId)) + "_" + index + "_" + site;
  }

  /** An extended id has hyphens, and may exceed the 63 bytes of a name. */
  static String shortenId(String clusterId) {
    return clusterId.contains("-")
        ? Hashing.farmHashFingerprint64().hashUnencodedChars(clusterId).toString()
        : clusterId;
  }

  /** Returns {@code message} with the database that it is about. */
  public String locateMessage(Site site, String message) {
    return "shard "
        + index
        + " at site "
        + site
        + (urls.containsKey(site) ? " (" + getUrl(site) + ")" : "")
        + ": "
        + message;
  }
}
