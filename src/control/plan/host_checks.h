#pragma once

#include <deque>

#include "control/fleet/cluster_view.h"
#include "control/plan/need_answers.h"

namespace gangway::control {

// Finds out which hosts could run the domains of one drain or dry run. Loop only.
//
// A plan may use any host that has not refused. Its destinations are then asked, each by itself,
// and each need once. So in a fleet of like hosts no other host is asked anything. A need that one
// host fails is put to others, so that the next plan does not try them one by one. A host that is
// late holds up only its own domains, which the next plan sends elsewhere. See
// journal/asking-hosts.md.
class HostChecks : public std::enable_shared_from_this<HostChecks> {
 public:
  explicit HostChecks(ClusterView& cluster) : cluster_(cluster) {}
  void close() { is_closed_ = true; }  // nothing more is asked

  // ---- For a plan

  struct Fit {
    std::vector<std::string> unable;  // these two are sorted
    std::vector<std::string> unsure;  // they are late or silent, or are expected to refuse
    std::string obstacle;             // why none of the hosts can run it, whatever their room
  };
  Fit fit_of(const proto::GuestDefinition& domain, const std::vector<std::string>& hosts);
  // Domains with equal keys have equal Fits.
  NeedAnswers::Key key_of(const proto::GuestDefinition& domain) { return answers_.key_of(domain); }

  // ---- After a plan

  // Drops the questions of the last plan. `hosts` are all that the new one could use.
  void begin_plan(std::vector<std::string> hosts);
  void note_placed(const std::string& guest, const std::string& host);
  // Asks the hosts that are unsure about this guest, and now and then those that have refused it.
  void note_unplaced(const std::string& guest);
  void ask_again(const std::string& guest, const std::string& host);  // which may have changed
  void rule_out(const std::string& guest, const std::string& host, std::string reason);

  // Whether the host has said that it could run the guest, or that is no domain. If it has yet to
  // be asked, it is asked now.
  bool accepts(const std::string& guest, const std::string& host);
  // The same, but false for a moment after the first plan. Otherwise the first moves could take the
  // room of a domain that is about to be found to have few hosts.
  bool may_start(const std::string& guest, const std::string& host);

  // Grows whenever the last plan has become outdated. Call it often: it also notices late hosts.
  uint64_t news();
  bool is_asking() const { return !asking_.empty(); }
  bool awaits_prompt_answers() const;
  bool awaits_prompt_answer_of(const std::string& host) const {
    return asking_.contains(host) && !hosts_.at(host).is_late;
  }

 private:
  using Need = NeedAnswers::Need;
  enum class Purpose { kRefusedElsewhere, kInDoubt, kAgain };

  struct Host {
    std::deque<Need*> planned;
    std::deque<std::pair<Need*, Purpose>> others;  // they are asked after those
    absl::flat_hash_set<const Need*> in_planned;
    absl::flat_hash_set<std::pair<Need*, Purpose>> in_others;
    size_t paths_at_once = 0;  // 0 until it has been asked
    Time asked = Time::max();  // since when it owes an answer
    bool is_late = false;
  };
  // The hosts to which a refused need, or one need of a refused family, has been put.
  struct Spread {
    NeedAnswers::Hosts told;
    size_t next = 0;  // in permitted_
  };

  const proto::GuestDefinition* domain_named(const std::string& guest) const;
  void enqueue(const std::string& host, Need* need, Purpose purpose);
  void start_asking(const std::string& host);
  Task<> keep_asking(std::string name);
  Task<bool> ask(std::string name, std::vector<Need*> needs);  // false without an answer
  std::vector<Need*> take_question(const std::string& name);
  void absorb(const std::string& host, const std::vector<Need*>& asked,
              std::vector<std::string> reasons);
  void spread(Need* need, const std::string& refuser);

  ClusterView& cluster_;
  NeedAnswers answers_;
  std::vector<std::string> permitted_;
  std::map<std::string, Host> hosts_;
  Names asking_;
  size_t others_queued_ = 0;
  absl::node_hash_map<const void*, Spread> spreads_;
  uint64_t news_ = 0;
  uint64_t news_in_plan_ = 0;
  Duration slow_answer_{};  // the longest of late

  std::optional<Time> first_plan_;
  bool has_released_ = false;
  bool is_closed_ = false;
  Time next_repeat_;
  bool is_repeating_ = false;                  // for this plan's unplaced guests
  absl::flat_hash_set<const Need*> repeated_;  // likewise
};

}  // namespace gangway::control
