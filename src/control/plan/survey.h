#pragma once

#include "control/plan/host_checks.h"
#include "control/plan/shortlist.h"
#include "control/plan/staged_files.h"
#include "placement/sampling.h"

namespace gangway::control {

using placement::Content;
using placement::Sample;

// Samples the pages of a drain's guests, and finds out which of them other racks have. It may be
// read while take() is still running. Loop only.
class Survey {
 public:
  explicit Survey(ClusterView& cluster) : cluster_(cluster) {}
  Survey(const Survey&) = delete;
  ~Survey() { hosts_->close(); }

  Shortlist& racks() const { return racks_; }
  HostChecks& hosts() const { return *hosts_; }  // which could run the drain's domains

  // Samples these guests, then asks the racks that they may enter which samples they have. Whoever
  // does not answer is left out. One at a time.
  //
  // Hosts first hash what their guests have changed. That may take `patience` times as long as
  // those guests would need to cross, and about 15 s at most. Of the rest only the size is known.
  // Guests that are all staged have their places already, so only an infinite patience waits for
  // them.
  Task<> take(proto::DrainRecord drain, std::vector<std::string> guests, double patience);
  bool awaits_hashing() const { return awaits_hashing_; }

  // Asks only for these guests' pauses and writes, as they are now. One at a time, with take().
  Task<> take_pauses(proto::DrainRecord drain, std::vector<std::string> guests);

  // As the guest's host has last predicted it: its survey, without the samples.
  const proto::GuestSurvey& pause(const std::string& guest) const {
    check_on_loop();
    return value_at(pauses_, guest);
  }
  // Empty unless that pause is too long for this limit.
  std::string why_pause_cannot_fit(const std::string& guest, Duration limit) const;
  bool knows(const std::string& guest) const;  // not if it has yet to be hashed
  // Returns a guess if the guest has not been sampled.
  std::shared_ptr<const Content> content(const proto::GuestDefinition& guest) const;
  const absl::flat_hash_set<Sample>& held(const std::string& rack) const {
    return value_at(held_, rack);
  }
  // How much of the guest's memory is staged in that rack, and still the same.
  double staged_bytes(const std::string& guest, const std::string& rack) const {
    return value_at(staged_bytes_, std::pair(guest, rack));
  }
  // Whether the host that the guest is staged on has said that it has a copy of that local file.
  bool is_file_staged(const std::string& guest, const std::string& path) const {
    return value_at(staged_files_, guest).contains(path);
  }
  std::optional<double> free_cores(const proto::HostRecord* host) const;  // if it has been told
  void note_arrival(const std::string& guest, const std::string& rack);

 private:
  Task<std::vector<proto::GuestSurvey>> describe(const proto::DrainRecord& drain,
                                                 const std::vector<std::string>& guests,
                                                 uint32_t one_in, bool continued);
  Task<> finish_hashing(const proto::DrainRecord& drain, Time deadline,
                        std::vector<proto::GuestSurvey>& surveyed);
  Task<> measure_limited_writers(const proto::DrainRecord& drain, std::vector<std::string> guests);
  Task<> find_held(const proto::DrainRecord& drain);
  Task<> find_staged(const proto::DrainRecord& drain, const std::vector<std::string>& guests);
  void note_free_cores(const std::string& rack, const proto::SurveyReply& reply);
  std::vector<std::string> hosts_of_only_rack(const proto::DrainRecord& drain) const;
  std::vector<std::string> racks_worth_asking(const proto::DrainRecord& drain) const;
  std::vector<Sample> most_common_samples(size_t max) const;

  ClusterView& cluster_;
  mutable Shortlist racks_{cluster_};
  const std::shared_ptr<HostChecks> hosts_ = std::make_shared<HostChecks>(cluster_);
  placement::Sampling sampling_;
  bool awaits_hashing_ = false;  // until the take() that needed it ends
  absl::flat_hash_map<std::string, std::shared_ptr<const Content>> contents_;
  absl::flat_hash_map<std::string, proto::GuestSurvey> pauses_;
  absl::flat_hash_map<uint64_t, double> free_cores_;  // by HostRecord.processors
  std::map<std::string, absl::flat_hash_set<Sample>> held_;
  absl::flat_hash_map<std::pair<std::string, std::string>, double> staged_bytes_;
  StagedFiles staged_files_;
};

}  // namespace gangway::control
