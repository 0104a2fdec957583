#pragma once

#include "etcd/supervisor/quorum_recovery.h"
#include "etcd/supervisor/supervisor.h"
#include "proto/store.pb.h"

namespace gangway::etcd {

// The changes that a supervisor makes to the store's membership, all for its own member's sake and
// all through a healthy majority. Each throws Error, and is safe to repeat. Loop only.
class Membership {
 public:
  Membership(const SupervisorSettings& settings, net::Credentials& credentials);

  struct Seat {
    Members members;
    uint64_t learner = 0;  // its id
  };

  // Removes this host's member, which must be stopped, and adds a learner in its place. Returns
  // the members that the store then has.
  //
  // Members take turns at this, from here until finish_rejoin(), so that the store is never more
  // than one voter short. plan_recovery() counts on that. The turn of a supervisor that has long
  // neither renewed it nor been among those `answering` with a running etcd is taken from it.
  //
  // A member of this name at another address is removed only if no supervisor that serves has that
  // name at another address than this host's. Otherwise this may be the machine that was replaced.
  // Other members may be at such addresses too, if those that serve agree and are a majority.
  Task<Seat> replace(PeerStates answering);
  // Gives the member its vote if it is a learner; that fails until it has caught up.
  Task<> promote();
  // Succeeds only once the member has applied a write of its own, and ends its turn.
  Task<> finish_rejoin();
  // Writes kRestoredKey, unless another supervisor has done so for this backup.
  Task<> note_restore(uint32_t backup);
  Task<> note_restart();  // writes kRestartedKey, unless the store has never been used
  // Makes that member the leader in place of this host's.
  Task<> hand_lead_to(std::string name);

  Task<Client::MemberHealth> health();
  Task<std::set<std::string>> voters_of_own_member();
  Task<bool> has_only_listed_seats();  // as this host's member knows them
  // Both are never stale.
  Task<proto::SeenHistory> history_of_majority();
  Task<proto::SeenHistory> history_of_own_member();
  // Whether this member has a damaged record that another has whole, or differs from all the others
  // while they agree. Every member must answer, through its supervisor.
  Task<bool> has_wrong_database(net::Network& network);
  Task<proto::DatabaseSummary> summarise_own_member(Revision revision);

  struct Listing {
    Members members;
    std::string text;  // which has their ids too
    bool operator==(const Listing&) const = default;
  };
  // The members as one sees them, even one that has no majority. Throws Error::kNotFound if this
  // host's is at another address.
  Task<Listing> as_seen_by(std::string name);
  Task<Listing> as_seen_by_others();

 private:
  Task<> note_in_new_era(std::string key, uint64_t id);
  Task<> take_turn(const PeerStates& answering);
  void check_has_moved(const std::string& member, const PeerStates& answering) const;
  void check_others(const Members& others, const PeerStates& answering) const;
  Task<> remove_silent_voter(std::string name);
  Task<> undo_others_rejoin();
  Task<nlohmann::json> entries();
  Task<nlohmann::json> entry_of(std::string name);
  // The members by name, each at the address that the store has for it.
  Members configured(const nlohmann::json& entries) const;

  const SupervisorSettings& settings_;
  net::Credentials& credentials_;
  Client all_;
  Client own_;
  Revision idle_turn_ = 0;  // another's, whose supervisor has not used it since
  Time idle_since_;
};

}  // namespace gangway::etcd
