#pragma once

#include "control/recover/work_queue.h"
#include "proto/api.pb.h"

namespace gangway::control {

// Keeps `copies` replicas of every committed image on live hosts that are not being drained, and
// whose disks work (promise 4). It tells hosts to free the replicas that are no longer needed. An
// image that can never be restored is erased when its drain ends. Loop only.
//
// An image's replicas belong in one rack, its home. A replica goes to another rack only if its host
// is being drained and the home rack has no other host for it. It is then *off-rack*. That is
// reported, and the replica returns as soon as the home rack has a host for it.
class ImageReplicas {
 public:
  explicit ImageReplicas(ClusterView& cluster) : cluster_(cluster) {}

  // `affected` are the guests that changed, and those of the hosts that did.
  void step(const Changes& changes, const std::vector<const std::string*>& affected);
  api::ImageHealth health() const;
  Names racks_lacking_replicas() const;  // the homes of the images that have too few there

 private:
  struct Dialling {
    Time last_start;
    std::optional<Time> silent_at;  // the start of the last try, if that failed
    SoleTask task;
  };

  struct Copying {
    Names hosts;
    Time since;  // they have been the wanted ones
    int stand_ins = 0;
  };
  // What one image needs: a change to its guest's record, or else another look.
  struct Next {
    ledger::Effect effect;
    std::optional<Event> event;
    std::optional<Duration> again;
  };

  bool is_sound(const std::string& host) const;
  bool is_silent(const std::string& host) const;
  bool is_leaving(const proto::GuestRecord& guest, const std::string& replica) const;
  bool is_closed_to(const proto::GuestRecord& guest, const std::string& host) const;
  bool is_withdrawn(const proto::GuestRecord& guest, const std::string& wanted) const;
  bool can_keep(const proto::GuestRecord& guest, const std::string& host) const;
  const std::string& home_of(const proto::GuestRecord& guest) const;
  bool is_off_rack(const proto::GuestRecord& guest, const std::string& host) const;
  bool has_off_rack_replica(const proto::GuestRecord& guest) const;
  bool is_stable(const std::string& host) const;
  size_t copies_for(const proto::GuestRecord& guest) const;
  bool is_useless(const proto::GuestRecord& guest) const;
  bool is_healthy(const proto::GuestRecord& guest) const;
  std::optional<Duration> reconcile(const std::string& name);
  Next next_for(const proto::GuestRecord& guest);
  std::vector<std::string> choose_replicas(const proto::GuestRecord& guest) const;
  bool is_under_cap(const proto::GuestRecord& guest, const std::vector<std::string>& replicas);
  void add_stand_in(const proto::GuestRecord& guest, std::vector<std::string>& replicas);
  void bring_home(const proto::GuestRecord& guest, std::vector<std::string>& replicas) const;
  std::string choose_another(const proto::GuestRecord& guest,
                             const std::vector<std::string>& replicas) const;
  std::string choose_in(const std::string& rack, const proto::GuestRecord& guest,
                        const std::vector<std::string>& replicas) const;
  std::optional<Event> report_off_rack(const proto::GuestRecord& guest,
                                       const std::vector<std::string>& replicas) const;

  ClusterView& cluster_;
  mutable std::map<std::string, Dialling> dialling_;
  WorkQueue queue_{cluster_, [this](const std::string& name) { return reconcile(name); }};
  std::map<std::string, std::map<uint64_t, Copying>> copying_;  // by guest, and the image's log
  Names released_;
  Time next_reclaim_;
};

}  // namespace gangway::control
