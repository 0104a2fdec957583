#pragma once

#include "drain/upkeep/absence_check.h"
#include "drain/upkeep/chores.h"
#include "proto/api.pb.h"

namespace gangway::drain {

// Keeps `copies` copies of every committed image on live hosts that are not being drained
// (promise 4), and has hosts reclaim the space of those that are no longer needed. An image that
// can never be restored is erased when its drain ends. Loop only.
//
// An image's copies belong in one rack, its home. A copy is made elsewhere only so that a host can
// be drained when the home has no other for it. It is then *astray*: that is reported, and it is
// brought back as soon as there is a host.
class Images {
 public:
  explicit Images(Cluster& cluster);

  // `affected` are the guests that changed, and those of the hosts that did.
  void step(const Changes& changes, const std::vector<const std::string*>& affected);
  api::ImageHealth health() const;

 private:
  bool is_leaving(const proto::GuestRecord& guest, const std::string& keeper) const;
  bool can_keep(const proto::GuestRecord& guest, const std::string& host) const;
  const std::string& home_of(const proto::GuestRecord& guest) const;
  bool is_astray(const proto::GuestRecord& guest, const std::string& host) const;
  bool has_copy_astray(const proto::GuestRecord& guest) const;
  bool is_settled(const std::string& host) const;
  bool is_useless(const proto::GuestRecord& guest) const;
  bool is_well(const proto::GuestRecord& guest) const;
  std::optional<Duration> look(const std::string& name);
  std::vector<std::string> choose_keepers(const proto::GuestRecord& guest) const;
  void bring_home(const proto::GuestRecord& guest, std::vector<std::string>& keepers) const;
  std::string choose_another(const proto::GuestRecord& guest,
                             const std::vector<std::string>& keepers) const;
  std::string choose_in(const std::string& rack, const proto::GuestRecord& guest,
                        const std::vector<std::string>& keepers) const;
  std::optional<Event> report_straying(const proto::GuestRecord& guest,
                                       const std::vector<std::string>& keepers) const;

  Cluster& cluster_;
  mutable AbsenceCheck absence_{cluster_};
  Chores chores_;
  Names released_;
  Time next_reclaim_;
};

}  // namespace gangway::drain
