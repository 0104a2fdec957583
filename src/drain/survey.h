#pragma once

#include "drain/cluster.h"
#include "drain/placement/sampling.h"

namespace gangway::drain {

// What one drain has learned of its guests' content, and of what other racks hold. It may be read
// while take() is still gathering. Loop only.
class Survey {
 public:
  explicit Survey(Cluster& cluster) : cluster_(cluster) {}

  // Samples these guests, then asks the racks that they may enter which samples they have. Whoever
  // does not answer is left out. One at a time.
  Task<> take(proto::DrainRecord drain, std::vector<std::string> guests);

  bool knows(const std::string& guest) const;  // not if it was too young to have been hashed
  // For a guest that it does not know: a guess.
  std::shared_ptr<const Content> content(const proto::GuestDefinition& guest) const;
  const absl::flat_hash_set<Sample>& held(const std::string& rack) const {
    return value_at(held_, rack);
  }
  void note_arrival(const std::string& guest, const std::string& rack);

 private:
  Task<> describe(std::string rack, proto::Survey request,
                  std::vector<proto::GuestSurvey>& surveyed);
  Task<> look_for(std::string rack, proto::Survey request);
  std::vector<std::string> racks_worth_asking(const proto::DrainRecord& drain) const;
  std::vector<Sample> most_common_samples(size_t most) const;

  Cluster& cluster_;
  Sampling sampling_;
  absl::flat_hash_map<std::string, std::shared_ptr<const Content>> contents_;
  std::map<std::string, absl::flat_hash_set<Sample>> held_;
};

}  // namespace gangway::drain
