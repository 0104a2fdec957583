#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <set>

#include "ledger/rules/guests.h"
#include "ledger/server/watch_cache.h"
#include "ledger/server/write_shares.h"
#include "proto/domains.pb.h"
#include "proto/leaders.pb.h"
#include "proto/nova.pb.h"
#include "proto/places.pb.h"
#include "proto/roll.pb.h"

namespace gangway::ledger {

// The revision at which a coordinator was elected. Later coordinators have greater terms.
enum class Term : Revision {};

constexpr std::string_view kFormerStore = "store";
constexpr std::string_view kLatestMark = "latest";
constexpr std::string_view kReachedByTwo = "reached";
constexpr std::string_view kAcceptedAt = "accepted";
constexpr std::string_view kRestoredAt = "restored";  // see etcd::kRestoredKey

// A move's name in Ledger::moves, logs and reports: its id as 16 hexadecimal digits.
std::string move_name(uint64_t id);

// The ledger as a control host sees it. It lives as long as the loop runs. Loop only.
//
//   etcd::Client etcd(credentials, members);
//   Ledger ledger(etcd);
//   Service service(ledger, network.router());
//   Election election(ledger, self);
//   ... whatever else makes a Table on ledger.cache ...
//   ledger.cache.start();
//   election.start();
class Ledger {
 public:
  explicit Ledger(etcd::Client& etcd);

  etcd::Client& etcd;  // transactions go through `lineage`
  Lineage lineage{etcd};
  WatchCache cache{etcd, lineage};
  WriteShares shares;
  Table<proto::GuestRecord> guests{cache, "guests"};
  Table<proto::MoveRecord> moves{cache, "moves"};  // by move_name()
  Table<proto::HostRecord> hosts{cache, "hosts"};
  Table<proto::PowerRecord> power{cache, "power"};                           // by host
  Table<proto::LeaderRecord> leaders{cache, "leads"};                        // by rack
  Table<proto::TakeoverNoticeRecord> takeover_notices{cache, "challenges"};  // likewise
  Table<proto::HoldsRecord> holds{cache, "holds"};                           // likewise
  Table<proto::BarredLeader> bars{cache, "bars"};                            // likewise
  Table<proto::DrainRecord> drains{cache, "drains"};
  Table<proto::RetiredDrain> retired{cache, "retired"};
  Table<proto::DisputeRecord> disputes{cache, "disputes"};                // by host
  Table<proto::BrokenPromise> broken_promises{cache, "broken-promises"};  // only kByteForByte
  Table<proto::Notices> notices{cache, "notices"};                        // by host
  Table<proto::NovaMigration> nova{cache, "nova"};                        // by UUID
  Table<proto::SteadyClock> clocks{cache, "clocks"};                      // only kSteady
  Table<proto::PlaceRecord> places{cache, "places"};
  Table<proto::GroupRecord> groups{cache, "groups"};
  Table<api::Roll> rolls{cache, "rolls"};
  Table<proto::CoordinatorRecord> elections{cache, "offices"};  // see Election
  // Only kFormerStore and the four keys after it: see control/fleet/accepted_store.h.
  Table<proto::StoreMark> former{cache, "former"};

  const std::set<std::string>& hosts_in(std::string_view rack) const;  // in just that spelling
  // The names of one rack (see rack_identity()): this one, and those under which it has a host or a
  // record in `places`. A cordon or a cap of any of them holds for all.
  std::set<std::string> spellings_of(const std::string& rack) const;

  // The guests whose records name a host in any way (see hosts_named_by()).
  const std::set<std::string>& guests_of(std::string_view host) const;

  // The keys in `moves` of the domains' moves that wait for this host to settle.
  const std::set<std::string>& unsettled_moves_of(std::string_view host) const;
  // The domain's move that was decided last, of those that `moves` still has. Null if there is
  // none.
  const proto::MoveRecord* last_move_of(std::string_view uuid) const;

  // A number that two stores have in common only if both have the same hosts in the same racks.
  uint64_t hosts_digest() const { return hosts_digest_; }
  // Whether a mark's digest is of these hosts. Up to protocol 7 it covered only their names.
  bool has_hosts_of(uint64_t digest) const {
    return digest == hosts_digest_ || digest == names_digest_;
  }
  // Whether the store that this one was accepted for had other hosts, which are still awaited.
  bool awaits_former_hosts() const;

  // The keys in `moves` of those that are winding down (see is_winding_down()).
  const std::set<std::string>& winding_down() const { return winding_down_; }

  // Whether `moves` has a move of that gang to that host. It has none that is still open.
  bool has_move_to(const std::string& gang, const std::string& host) const {
    return destinations_.contains({gang, host});
  }

  // The key of an unreadable record that may say that this host is needed, or "" if there is none.
  std::string unreadable_record_about(const std::string& host) const;

  // The proto::SteadyClock as last stored, plus the time since this host saw that.
  int64_t clock_ms() const;

  // Adds an effect to a transaction, if the guest's record is still at `revision` (0: absent).
  // It takes one expected key, and at most three written ones.
  void stage(etcd::Transaction& to, std::string_view guest, Revision revision,
             const Effect& effect) const;

  // The coordinator's way to write. Takes effect only while `term` is the current one, and uses
  // three expected keys for that. Afterwards the cache is at least as new as the transaction.
  //
  // False means that a record had changed, perhaps by an earlier try of this very transaction:
  // look again and decide again. Throws Error::kConflict if the term is over, and Error::kUnknown
  // if the store did not answer, in which case it may yet take effect.
  Task<bool> write(Term term, etcd::Transaction transaction);
  // The same for one effect.
  Task<bool> write(Term term, std::string guest, Revision revision, Effect effect);

  static constexpr std::string_view kCoordinator = "coordinator";  // in `elections`
  static constexpr std::string_view kByteForByte = "byte-for-byte";
  static constexpr std::string_view kSteady = "steady";
  static constexpr Duration kClockInterval = 30s;  // at which the coordinator stores it

  // Domains have no records, so a host with libvirt stands for them.
  bool has_guests() const {
    return !guests.readable().empty() || !guests.unreadable().empty() || libvirt_hosts_ > 0;
  }
  // Whether the present store had guests when this control host loaded it, whatever became of them.
  bool was_found_with_guests() const { return found_guests_at_ == lineage.opened_revision(); }

 private:
  std::optional<Revision> found_guests_at_;
  absl::node_hash_map<std::string, std::set<std::string>> guests_by_host_;
  absl::node_hash_map<std::string, std::set<std::string>> unsettled_by_host_;
  absl::node_hash_map<std::string, std::set<std::string>> moves_by_domain_;
  absl::node_hash_map<std::string, std::set<std::string>> hosts_by_rack_;
  // The names in hosts_by_rack_ and in `places`, by rack_identity().
  absl::node_hash_map<std::string, std::set<std::string>> racks_by_identity_;
  absl::node_hash_map<std::string, std::set<std::string>> places_by_identity_;
  std::set<std::string> winding_down_;
  std::map<std::pair<std::string, std::string>, size_t> destinations_;  // moves, by gang and host
  uint64_t hosts_digest_ = 0;
  uint64_t names_digest_ = 0;
  int libvirt_hosts_ = 0;
  Time clock_began_ = now();
};

}  // namespace gangway::ledger
