#pragma once

#include "control/fleet/cluster_view.h"
#include "control/nova/rules.h"

namespace gangway::control {

// Sees one proto::NovaMigration through, by carrying out next_step() until its record can go. Any
// coordinator can take that up from the record alone. Loop only.
class NovaMigration {
 public:
  NovaMigration(ClusterView& cluster, nova::Cloud& cloud, std::string uuid,
                proto::NovaMigration record)
      : uuid(std::move(uuid)), record(std::move(record)), cluster_(cluster), cloud_(cloud) {}

  // Why Nova did not get as far as a move.
  struct Refusal {
    enum Of { kNothing, kTheMoment, kTheDestination, kTheGuest } of = kNothing;
    std::string reason;
  };
  // Both end only with the migration or the term. The first asks Nova for a new one.
  Task<Refusal> ask_and_follow();
  Task<Refusal> follow();

  void withdraw() { facts_.is_withdrawn = true; }  // it lets an open move go on
  bool is_wanted() const;                          // a move may yet use it
  bool is_ready() const { return is_wanted() && facts_.claim == proto::NovaClaim::READY; }
  // Whether Placement may have lacked its allocation at that time, and will have it.
  bool is_allocated_after(Time time) const;
  std::string awaited() const;  // completes "it waits for"

  const std::string uuid;
  const proto::NovaMigration record;
  const Time began = now();

 private:
  Task<bool> store_record();
  Task<> ask();
  Task<bool> take_a_step();
  Task<> tell_source(proto::ChangeNovaClaim::Action action, bool waits);
  Task<> look_at_nova();
  Task<> find_guest(bool is_source_silent);
  const std::string& keeper() const {
    return facts_.has_moved ? record.destination() : record.source();
  }
  Task<> have_guest_ended();
  Task<> have_destination_finish();
  Task<> close();
  Task<> change_record(std::optional<proto::NovaMigration> changed, std::string notice = "");
  template <typename Reply, typename Request>
  Task<Reply> call(std::string host, Request request);

  ClusterView& cluster_;
  nova::Cloud& cloud_;
  NovaFacts facts_;
  Refusal refusal_;
  std::string bound_;  // the migration's UUID, by its source
  std::string error_;  // of the last step
  Time ready_at_ = Time::max();
  Time request_lost_at_{};
  Time next_look_{}, next_finish_{};
  std::optional<Time> first_finish_;
};

}  // namespace gangway::control
