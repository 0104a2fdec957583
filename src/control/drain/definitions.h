#pragma once

#include "control/drain/drain_state.h"

namespace gangway::control {

// Each is as in api::Drain::definitions.
using DefinitionList = google::protobuf::RepeatedPtrField<api::Straggler>;

// Pairs of a host and the name of a domain that a plan gives it. libvirt allows a name only once.
using PlannedNames = std::set<std::pair<std::string, std::string>>;

// Where a drain would put the definitions of its hosts' shut-off domains, beside those `planned`.
struct ForeseenDefinitions {
  void add_traffic_to(api::Plan& plan, const Records& records) const;  // they move last

  DefinitionList list;
  std::map<std::string, api::PlannedUplink> uplinks;  // by rack: their local files' bytes
};
Task<ForeseenDefinitions> foresee_definitions(ClusterView& cluster, proto::DrainRecord drain,
                                              PlannedNames planned, Time deadline);

// Moves those definitions, if the drain has been asked to, once its guests have left. The ledger
// has each move, so a new coordinator only has to look at what is still there. Loop only.
class Definitions {
 public:
  explicit Definitions(DrainState& state) : state_(state) {}

  // For a drain that has nothing else to wait for. Returns whether it is to wait for this.
  bool step();
  void add_to(api::Drain& summary) const;

  struct Domain {
    std::string host, uuid, name;
    bool is_elsewhere_too = false;  // on a host that stays
    auto operator<=>(const Domain&) const = default;
  };
  using Given = decltype(ClusterView::given_definitions);

 private:
  Task<> move_all(std::vector<Domain> domains);
  Task<> move(Domain domain);
  Task<> try_to_move(const Domain& domain, Names& failed_hosts);
  Task<> carry_out(proto::MoveOrder order, Duration timeout);

  DrainState& state_;
  ClusterView& cluster_ = state_.cluster;
  SoleTask moving_;
  Given& given_ = cluster_.given_definitions;
  std::map<Domain, std::string> ended_;  // why each stays; empty if it has moved
};

}  // namespace gangway::control
