#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <set>

#include "base/lists.h"
#include "base/page_pools.h"
#include "ledger/server/ledger.h"
#include "proto/requests.pb.h"
#include "proto/roster.pb.h"
#include "proto/stalls.pb.h"
#include "proto/upgrade.pb.h"

namespace gangway::control {

using Names = std::set<std::string>;

constexpr std::string_view kUnreachableRacks = "racks";

// The records that have changed since the last step.
struct Changes {
  Names guests;
  std::vector<std::string> moves;  // newly decided
  Names hosts;                     // registered, rebooted, lost or found again
  Names released;                  // hosts that no longer need to keep some image
  bool places = false;             // a cordon, a rack's cap or a group
  bool drains = false;
  bool leaders = false;
};

// The ledger, with the coordinator's own tables and with indexes that avoid full scans. Every
// control host keeps it current, so that any of them can take over at once. Loop only.
//
// It also has the one view of all guests. The ledger has the emulated guests and the domains that
// are moving. The coordinator's Inventory lists the other active domains here, for its term.
class Records {
 public:
  explicit Records(ledger::Ledger& ledger);  // before the cache starts

  ledger::Ledger& ledger;
  ledger::Table<proto::UnreachableRacks> unreachable_racks{ledger.cache,
                                                           "silences"};  // only kUnreachableRacks
  ledger::Table<proto::ControlSettings> settings{ledger.cache, "settings"};  // by control host
  ledger::Table<proto::GroupRecord>& groups = ledger.groups;
  ledger::Table<proto::EventRecord> events{ledger.cache, "events"};  // by event_name()
  ledger::Table<api::Roll>& rolls = ledger.rolls;
  ledger::Table<proto::RequestRecord> requests{ledger.cache, "requests"};  // see request_ids.h
  ledger::Table<proto::Roster> rosters{ledger.cache, "rosters"};
  ledger::Table<proto::StallRecord> stalls{ledger.cache, "stalls"};  // by drain
  // These two are empty after the upgrade: see old_domains.h.
  ledger::Table<proto::OldMark> old_leftovers{ledger.cache, "leftovers"};
  ledger::Table<proto::OldMark> old_take_ups{ledger.cache, "take-ups"};

  // As Ledger::stage(), and safe however late the transaction arrives: it cannot give work to a
  // host that a drain has since found empty. Takes about three more keys for each such host.
  void stage(etcd::Transaction& to, const std::string& guest, etcd::Revision revision,
             const ledger::Effect& effect) const;

  // A guest by its record if it has one, and otherwise as its host lists it. Null if neither.
  const proto::GuestRecord* guest(std::string_view name) const;
  Names guests_of(std::string_view host) const;  // as Ledger::guests_of(), and those that it lists
  std::vector<const proto::GuestRecord*> guests(std::string_view prefix = "") const;

  using Listed = std::shared_ptr<const proto::GuestRecord>;
  void list(const std::string& name, Listed guest);  // under that name; null removes it
  const proto::GuestRecord* listed(std::string_view name) const;  // even if it has a record

  struct Load {
    uint32_t guests = 0;
    uint64_t memory = 0;                     // of those, and of the other instances that moves keep
    PagePools huge;                          // a part of that
    std::map<std::string, uint32_t> groups;  // likewise
    uint64_t vcpus = 0;                      // likewise
  };
  const Load& load(std::string_view host) const;
  using Counts = std::map<std::string, uint32_t>;
  const Counts& hosts_of_group(const std::string& group) const;  // as in Load::groups

  const std::map<std::string, Names, std::less<>>& racks() const { return racks_; }
  const Names& hosts_in(std::string_view rack) const;
  const std::string& rack_of(std::string_view host) const;  // empty if there is no such host
  bool has_libvirt(std::string_view host) const;
  bool may_run_domains(std::string_view host) const;  // with or without Gangway
  Names hosts_at(const std::string& place) const;     // which is a rack or a host
  bool is_in(std::string_view place, std::string_view host) const;
  // Of a drain's places, which are racks or hosts.
  Names hosts_in(const proto::DrainRecord& drain) const;
  Names sources_of(const proto::DrainRecord& drain) const;  // those, and the starts of its routes
  std::vector<std::string> answer_keys(const Names& hosts) const;  // of those that are registered
  std::vector<std::string> guests_in(const proto::DrainRecord& drain) const;  // owned there
  bool covers(const proto::DrainRecord& drain, std::string_view host) const;
  bool may_enter(const proto::DrainRecord& drain, std::string_view host) const;  // by its `--to`
  // Whether the drain is to take that guest away from that host. A route is taken only once.
  bool evicts(const proto::DrainRecord& drain, std::string_view guest, std::string_view host) const;

  const Names& open_drains() const { return open_drains_; }
  const Names& open_stagings() const { return open_stagings_; }     // they are not among those
  const proto::DrainRecord* drain_of(std::string_view host) const;  // the open one that empties it
  const proto::PlaceRecord& place(
      std::string_view name) const;  // empty if absent, strict if unreadable
  // The spellings of that rack that are cordoned. Each of them closes the whole rack.
  Names cordons_of_rack(const std::string& rack) const;
  Names cordons_of(const std::string& host) const;  // those of its rack, and its own
  bool cordoned(std::string_view host) const;       // by one of those, or being drained
  uint64_t own_cap(const std::string& rack) const;  // the lowest of any spelling; 0 if it has none
  // Cordoned and not needed for anything, as a drain leaves it. Nothing may be put there.
  bool may_be_switched_off(std::string_view host) const;
  uint64_t cap_within(std::string_view rack, uint64_t cap) const;  // lowered to the rack's own

  const Names& moving() const { return moving_; }               // guests with an open move
  const Names& uncommitted() const { return uncommitted_; }     // guests with an uncommitted move
  const std::string& moving_as(const std::string& uuid) const;  // a domain's record, or empty
  // The hosts for whose Settled a decided move of a domain waits, and those moves.
  const Names& unsettled_hosts() const { return unsettled_hosts_; }
  std::vector<const proto::MoveRecord*> unsettled_on(const std::string& host) const;
  // By guest: when this host saw it stop, if it has not run since.
  const std::map<std::string, Time>& down_since() const { return down_since_; }
  // Since this host saw the handover. The time in the record is from another host's clock.
  Duration uncommitted_for(const std::string& guest) const;
  // When this host last saw the guest change its state or its instance; long ago if it has not.
  Time started_at(const std::string& guest) const;
  uint32_t moving_in(std::string_view group) const;
  // The key of an unreadable record that last showed an open move of that gang, or an empty text.
  std::string what_hides_a_move_of(std::string_view gang) const;
  bool has_opened_a_move(std::string_view gang) const;      // ever
  const Names& moves_of(std::string_view gang) const;       // tombstones are under ""
  size_t unreadable_moves_of(std::string_view gang) const;  // those that may be its, too

  const std::map<proto::GuestRecord::State, uint32_t>& states() const { return states_; }
  uint32_t images() const { return images_; }

  // Changes are noted, and these are called, only while `wake` is set. It forgets the listed
  // guests.
  using OnVerdict = std::function<void(const proto::MoveRecord* before, const proto::MoveRecord&)>;
  void follow(std::function<void()> wake, OnVerdict on_verdict = {});
  Changes take_changes() { return std::exchange(changes_, {}); }

 private:
  void count(const std::string& name, const proto::GuestRecord& guest, int sign);
  void note(const std::function<void(Changes&)>& change);
  void observe_guests();
  void observe_moves();
  void observe_others();

  absl::node_hash_map<std::string, Load> loads_;
  absl::node_hash_map<std::string, Counts> hosts_of_group_;
  std::map<std::string, Names, std::less<>> racks_;
  absl::node_hash_map<std::string, std::string> rack_of_;
  Names open_drains_;
  Names open_stagings_;
  Names moving_;
  Names uncommitted_;
  std::map<std::string, Listed, std::less<>> listed_;
  absl::node_hash_map<std::string, Names> listed_on_;
  absl::node_hash_map<std::string, std::string> moving_as_;
  Names unsettled_hosts_;
  std::map<std::string, Time> down_since_;
  absl::flat_hash_map<std::string, Time> handed_over_;
  absl::flat_hash_map<std::string, Time> started_;
  absl::flat_hash_map<std::string, uint32_t> moving_in_;
  absl::node_hash_map<std::string, Names> moves_of_;
  Counts commits_;  // by "GANG GUEST"
  std::map<proto::GuestRecord::State, uint32_t> states_;
  uint32_t images_ = 0;
  std::function<void()> wake_;
  OnVerdict on_verdict_;
  Changes changes_;
};

std::string listed(const auto& names) { return fmt::format("{}", fmt::join(names, " ")); }

// Under this name Records::moves_of() has a drain's moves of definitions, which are no guests'.
inline std::string definitions_of(const std::string& gang) { return gang + "/definitions"; }

inline std::string event_name(uint64_t sequence) { return fmt::format("{:012}", sequence); }
std::string state_name(proto::GuestRecord::State state);  // as in api.Vm

// The start of a text that a host sent, made safe to print.
std::string excerpt(const std::string& text, size_t bytes = 300);

// Adds to one count in a map, which keeps no zeros.
void add_count(auto& counts, const std::string& key, int change) {
  counts[key] += change;
  if (counts[key] == 0) counts.erase(key);
}

// The map's value for a key, or an empty value.
template <typename Map>
const typename Map::mapped_type& value_at(const Map& map, const auto& key) {
  static const typename Map::mapped_type kEmpty{};
  const auto found = map.find(key);
  return found == map.end() ? kEmpty : found->second;
}

}  // namespace gangway::control
