#include "api/metrics.h"

#include "base/memory_limit.h"
#include "control/drain/report.h"
#include "control/requests/cluster_api.h"
#include "control/requests/drain_api.h"

#include <absl/strings/ascii.h>

#include "base/names.h"

namespace gangway::api {
namespace {

using Labels = std::map<std::string, std::string>;

// Prometheus's text format.
class Metrics {
 public:
  // A counter if its name ends in _total, and otherwise a gauge.
  void add(const std::string& name, const char* help, double value, const Labels& labels = {}) {
    std::string& family = families_[name];
    if (family.empty()) {
      family = fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, help,
                           name.ends_with("_total") ? "counter" : "gauge");
    }
    std::vector<std::string> pairs;
    for (const auto& [key, text] : labels) pairs.push_back(key + "=" + print_json(printable(text)));
    family += pairs.empty() ? name : fmt::format("{}{{{}}}", name, fmt::join(pairs, ","));
    family += fmt::format(" {}\n", value);
  }

  std::string text() const {
    std::string text;
    for (const auto& [name, family] : families_) text += family;
    return text;
  }

 private:
  std::map<std::string, std::string> families_;
};

void add_process(Metrics& metrics, net::Credentials& credentials) {
  metrics.add("gangway_build_info", "The daemon's version.", 1,
              {{"version", GANGWAY_VERSION}, {"protocol", std::to_string(net::kProtocolVersion)}});
  metrics.add("gangway_certificate_expiry_timestamp_seconds",
              "When the daemon's certificate expires.", credentials.expiry_unix_seconds());
  metrics.add("process_cpu_seconds_total", "Processor time that the daemon has used.",
              static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  metrics.add("gangway_private_memory_bytes", "The daemon's own memory, without its guests'.",
              private_memory_bytes());
  metrics.add("process_open_fds", "The daemon's open descriptors.",
              std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd")));
}

void add_rack(Metrics& metrics, const RackStatus& rack) {
  const Labels labels{{"rack", rack.name()}};
  metrics.add("gangway_rack_up", "Whether the rack's leader answers.", rack.reachable(), labels);
  metrics.add("gangway_rack_cordoned", "Whether the rack is cordoned.", rack.cordoned(), labels);
  metrics.add("gangway_uplink_cap_bytes_per_second", "The cap in effect on the rack's uplink.",
              rack.uplink().cap_bits_per_second() / 8.0, labels);
  for (const auto& [direction, bytes] :
       {std::pair("in", rack.uplink().bytes_in()), std::pair("out", rack.uplink().bytes_out())}) {
    metrics.add("gangway_uplink_bytes_total", "Migration's bytes on the rack's uplink.", bytes,
                {{"rack", rack.name()}, {"direction", direction}});
  }
}

void add_host(Metrics& metrics, const HostStatus& host) {
  const Labels labels{{"rack", host.rack()}, {"host", host.name()}};
  metrics.add("gangway_host_up", "Whether the host's rack leader can reach it.", host.live(),
              labels);
  metrics.add("gangway_host_cordoned", "Whether the host or its rack is cordoned.", host.cordoned(),
              labels);
  metrics.add("gangway_host_guests", "Guests that the host owns.", host.guests(), labels);
  metrics.add("gangway_host_guests_down", "Domains that it has lost, or that a move left shut off.",
              host.guests_down(), labels);
  metrics.add("gangway_host_guests_unknown", "Whether it may have domains that it has not listed.",
              host.guests_unknown(), labels);
  metrics.add("gangway_host_memory_bytes", "Memory for guests.", host.memory_bytes(), labels);
  metrics.add("gangway_host_used_memory_bytes", "Memory held by guests and by moves to the host.",
              host.used_bytes(), labels);
  metrics.add("gangway_host_unmanaged_guests", "Guests there that Gangway does not control.",
              host.unmanaged_guests_size(), labels);
  metrics.add("gangway_host_disk_failed", "Whether the disk of its vault returns errors or hangs.",
              host.disk_failed(), labels);
  if (!host.slow().empty()) {
    metrics.add("gangway_host_slow", "The host is far slower than its neighbours in a drain.", 1,
                {{"rack", host.rack()}, {"host", host.name()}, {"cause", host.slow()}});
  }
  if (!host.live()) return;
  metrics.add("gangway_host_disk_free_bytes", "Free disk space for the vault.",
              host.disk_free_bytes(), labels);
}

void add_cluster(Metrics& metrics, const Status& status) {
  for (const StoreMember& member : status.store()) {
    metrics.add("gangway_store_member_up", "Whether the store's member answers and votes.",
                member.healthy(), {{"member", member.name()}});
  }
  metrics.add("gangway_promise_broken", "Whether a pause has ever left a changed page unread.",
              status.has_broken_promise());
  metrics.add("gangway_store_unreadable_records", "Records in the store that cannot be parsed.",
              status.unreadable_records_size());
  metrics.add("gangway_store_disputes",
              "Hosts that dispute the store, since they have seen a later state.",
              status.disputes_size());
  for (const RackStatus& rack : status.racks()) add_rack(metrics, rack);
  for (const HostStatus& host : status.hosts()) add_host(metrics, host);
  for (const auto& [state, count] : status.guests()) {
    metrics.add("gangway_guests", "Guests, by state.", count, {{"state", state}});
  }
  metrics.add("gangway_doubled_guests", "Domains that two hosts run.",
              status.doubled_guests_size());
  metrics.add("gangway_unsettled_guests", "Domains whose moves wait for an administrator.",
              status.unsettled_guests_size());
  metrics.add("gangway_images", "Committed images.", status.images().images());
  metrics.add("gangway_images_under_replicated", "Images with too few replicas on live hosts.",
              status.images().under_replicated());
  metrics.add("gangway_images_unreachable", "Images with no replica on a live host.",
              status.images().unreachable());
  metrics.add("gangway_images_off_rack", "Images with a replica outside their rack.",
              status.images().off_rack());
}

void add_time_down(Metrics& metrics, const control::Records& records) {
  Duration longest{};
  for (const auto& [name, since] : records.down_since()) {
    const proto::GuestRecord& guest = *records.guest(name);
    // A first start that is only slow has an alert of its own.
    const bool is_starting = guest.state() == proto::GuestRecord::BOOTING ||
                             guest.state() == proto::GuestRecord::RESTORING;
    if (!is_starting || !guest.restart().failed_on().empty())
      longest = std::max(longest, now() - since);
  }
  metrics.add("gangway_guest_down_seconds",
              "The longest time for which a guest has now been stopped, or has failed to start.",
              to_seconds(longest));
}

void add_pauses(Metrics& metrics, const Drain& drain) {
  const auto add = [&](const std::string& name, const char* help, double value) {
    metrics.add("gangway_drain_" + name, help, value, {{"drain", drain.id()}});
  };
  add("pause_p99_seconds", "The 99th percentile of the drain's pauses.",
      drain.pause().p99_ms() / 1e3);
  add("pause_max_seconds", "The drain's longest pause.", drain.pause().max_ms() / 1e3);
  add("pause_limit_seconds", "The longest pause allowed, unless a group has its own limit.",
      drain.max_pause_us() / 1e6);
  add("pauses_over_limit_total", "Pauses that were longer than their own limit.",
      drain.moves().pauses_over_limit());
  add("slowdown_ratio", "The largest share of five seconds for which a guest was throttled.",
      drain.worst_slowdown());
}

void add_move(Metrics& metrics, const Drain& drain, const MovingGuest& move) {
  const Labels labels{{"drain", drain.id()}, {"guest", move.guest()}, {"tenant", move.tenant()}};
  metrics.add("gangway_move_sent_ratio", "The share of the guest's memory that has been sent.",
              move.share_sent(), labels);
  metrics.add("gangway_move_write_bytes_per_second",
              "How fast the moving guest writes to its memory.", move.write_bytes_per_second(),
              labels);
  metrics.add("gangway_move_throttle_ratio",
              "The share of its time for which the guest is held back.", move.throttle(), labels);
}

void add_drain(Metrics& metrics, const Drain& drain) {
  const auto add = [&](const std::string& name, const char* help, double value, Labels more = {}) {
    more["drain"] = drain.id();
    metrics.add("gangway_drain_" + name, help, value, more);
  };
  add("info", "The drain's state and result.", 1,
      {{"state", absl::AsciiStrToLower(proto::DrainRecord::State_Name(drain.state()))},
       {"result", absl::AsciiStrToLower(proto::DrainRecord::Result_Name(drain.result()))}});
  const MoveTotals& moves = drain.moves();
  for (const auto& [state, count] :
       {std::pair("committed", moves.committed()), std::pair("moving", moves.moving()),
        std::pair("waiting", moves.waiting()), std::pair("refused", moves.refused())}) {
    add("guests", "The drain's guests, by state.", count, {{"state", state}});
  }
  add("redirects_total", "Moves that went on from a slow host to another.", moves.redirected());
  add("aborts_total", "Attempts at moves that were aborted.", moves.aborted());
  add("resent_pages_total", "Pages that crossed into a rack again.", drain.resent());
  add("elapsed_seconds", "How long the drain has taken.", drain.elapsed_seconds());
  add("remaining_seconds", "The drain's estimated remaining time.", drain.seconds_left());
  add_pauses(metrics, drain);
  add("throttled_guests", "Moving guests that are throttled just now.", moves.throttled());
  if (drain.has_max_slowdown())
    add("slowdown_limit_ratio", "The most slowdown allowed, unless a group has its own limit.",
        drain.max_slowdown());
  for (const MovingGuest& move : drain.moving()) add_move(metrics, drain, move);
  for (const SlowHost& host : drain.slow_hosts()) {
    add("slow_host_info", "A host that has been slow in the drain.", 1,
        {{"host", host.name()}, {"cause", host.slow()}});
  }
  const Savings& savings = drain.savings();
  add("sent_bytes_total", "Bytes sent by the drain's moves.", savings.wire_bytes());
  for (const auto& [technique, bytes] :
       {std::pair("zero", savings.zero_bytes()), std::pair("host", savings.host_bytes()),
        std::pair("rack", savings.rack_bytes()),
        std::pair("compression", savings.compression_bytes()),
        std::pair("similarity", savings.similarity_bytes())}) {
    add("saved_bytes_total", "Bytes that did not have to cross the core.", bytes,
        {{"technique", technique}});
  }
}

void add_staging(Metrics& metrics, const Drain& drain) {
  const auto add = [&](const std::string& name, const char* help, double value, Labels more = {}) {
    more["drain"] = drain.id();
    metrics.add("gangway_staging_" + name, help, value, more);
  };
  const Staged& staged = drain.staged();
  add("ready", "Whether the staging's latest round has ended.", staged.ready());
  for (const auto& [state, count] :
       {std::pair("staged", staged.staged_guests()),
        std::pair("unstaged", staged.guests() - staged.staged_guests())}) {
    add("guests", "The staging's guests, by state.", count, {{"state", state}});
  }
  add("memory_bytes", "The guests' memory that is staged.", staged.memory_bytes());
  add("sent_bytes_total", "Bytes sent by the staging.", staged.pages().wire_bytes());
  add("expiry_timestamp_seconds", "When its pages are erased, unless a drain has adopted them.",
      staged.expires_unix_ms() / 1e3);
}

// The open drains, the latest, and those that ended after it began, so that their last values are
// scraped too. Of an older drain, only the pauses, if a source may have told of one since.
void add_drains(Metrics& metrics, const DrainList& all, const control::Records& records) {
  constexpr Duration kKeptFor = 5min;
  DrainList list;
  for (const Drain& drain : all.drains()) {
    if (drain.kind() != proto::DrainRecord::STAGE_PAGES) {
      *list.add_drains() = drain;
    } else if (drain.state() != proto::DrainRecord::FINISHED) {
      add_staging(metrics, drain);
    }
  }
  for (const Drain& drain : list.drains()) {
    const Drain& latest = *list.drains().rbegin();
    const bool overlaps =
        drain.started_unix_ms() <= latest.started_unix_ms() &&
        drain.started_unix_ms() + 1e3 * drain.elapsed_seconds() > latest.started_unix_ms();
    // A script may begin the next drain before the end of this one has been scraped.
    const bool is_recent =
        drain.started_unix_ms() + 1e3 * drain.elapsed_seconds() > unix_ms() - kKeptFor / 1ms;
    if (drain.state() != proto::DrainRecord::FINISHED || &drain == &latest || overlaps ||
        is_recent) {
      add_drain(metrics, drain);
    } else if (control::has_news_since_start_of(records, drain.id(), latest.id())) {
      add_pauses(metrics, drain);
    }
  }
}

Task<Response> scrape(net::Credentials& credentials, control::Coordinator* coordinator) {
  Metrics metrics;
  add_process(metrics, credentials);
  if (coordinator != nullptr) {
    // A coordinator that the store does not confirm can do nothing, and may have been replaced.
    control::ClusterApi cluster(*coordinator);
    Status status;
    const bool leads = !co_await try_await(cluster.confirmed_status(), status);
    metrics.add("gangway_coordinator", "Whether this host is the coordinator.", leads);
    if (leads) {
      add_cluster(metrics, status);
      add_time_down(metrics, coordinator->records());
      add_drains(metrics, control::DrainApi(*coordinator).list_drains(), coordinator->records());
    }
  }
  co_return Response{"text/plain; version=0.0.4", metrics.text()};
}

}  // namespace

void add_monitoring(Routes& routes, net::Credentials& credentials,
                    control::Coordinator* coordinator) {
  // Answers whenever the daemon runs.
  routes.add("GET /healthz", Response{"text/plain", "ok\n"});
  // Gives Prometheus metrics: the daemon's own, and at the coordinator the cluster's too.
  routes.add("GET /metrics", [&credentials, coordinator](const Request&) {
    return scrape(credentials, coordinator);
  });
}

}  // namespace gangway::api
