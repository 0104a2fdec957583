#pragma once

#include <deque>

#include "control/fleet/roster.h"
#include "control/state/leader_term.h"

namespace gangway::control {

class ClusterView;

// Remembers which domains each host runs, so that those which go down with a host, or in a move,
// can be named until they run again. A host that has lost its domains is as empty as one that they
// have left, so nothing else tells the two apart. See proto/roster.proto and journal/rosters.md.
// Loop only.
class Rosters {
 public:
  using Domain = proto::Roster::Domain;

  explicit Rosters(ClusterView& cluster) : cluster_(cluster) {}

  void step(const Changes& changes);  // after the inventory's
  void note_verdict(const proto::MoveRecord* before, const proto::MoveRecord& move);

  const proto::Roster& of(const std::string& host) const { return value_at(hosts_, host).roster; }

  // A domain that no host lists as running, although nobody is known to have stopped it.
  struct Missing {
    Domain domain;
    std::string host;      // that has its definition, or else that ran it last
    std::string text;      // with the command that helps
    bool is_down = false;  // otherwise a host that has given no list may run it
  };
  std::vector<Missing> missing() const;
  // A host that may have been given any domain in a gap of the store's history, and has not been
  // heard from since; or an empty text. While there is one, an outdated loss proves nothing.
  std::string unaccounted_host() const;

  // Stops reporting a domain that went down before that revision. Returns once that is stored.
  Task<> forget(std::string name, std::string uuid, etcd::Revision asked, std::string actor);
  // Whether the event that names the domains of a host which is off has been written.
  bool has_logged(const std::string& host) const {
    return of(host).active().empty() && !value_at(hosts_, host).event;
  }

 private:
  struct Host {
    proto::Roster roster;
    Names moves;                 // from or to it, whose results the stored roster may lack
    std::optional<Event> event;  // it is logged with the next write
    bool is_queued = false;      // for that write
    Time not_before;
  };

  struct Write {
    etcd::Transaction transaction;
    std::vector<Event> events;
    std::map<std::string, std::string> hosts;  // each with the text of its event, if it has one
  };

  void load_all();
  proto::Roster stored(const std::string& host) const;
  void look_at(const std::string& host);
  void lose_all(const std::string& host, const std::string& proof);
  void follow_losses(const std::string& host);
  bool has_been_undefined(const std::string& uuid);
  void queue_if_changed(const std::string& host);
  size_t stage(etcd::Transaction& to, const std::string& host, proto::Roster roster) const;
  void start_write();
  Task<> store(Write write);

  ClusterView& cluster_;
  absl::node_hash_map<std::string, Host> hosts_;
  absl::flat_hash_map<std::string, std::string> host_of_;  // by active guest
  std::map<std::string, std::string> defined_on_;          // by UUID, of those that are down
  Names due_;                                              // for a look in the next step
  Names unheard_, with_losses_, with_moves_;
  std::deque<std::string> queue_;
  bool is_loaded_ = false;
  etcd::Revision as_of_ = 0;  // of the last step
  Time next_review_;
  SoleTask storing_;
  Time next_write_;
};

// The host that runs this domain by its record or by the last lists, or an empty text.
std::string host_that_runs(const ClusterView& cluster, const std::string& name,
                           const std::string& uuid);

}  // namespace gangway::control
