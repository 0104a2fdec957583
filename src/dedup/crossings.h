// The record of which pages crossed the core, from which resends are counted. Three hosts keep it
// for each frame: the one that received the pages, its mirror, and the one that sent them.
#pragma once

#include <deque>

#include "proto/dedup.pb.h"
#include "rack/member.h"
#include "vault/frame.h"

namespace gangway::dedup {

using SharedNames = std::shared_ptr<const std::vector<page::Name>>;
inline SharedNames share_names(std::vector<page::Name> names) {
  return std::make_shared<const std::vector<page::Name>>(std::move(names));
}

// The pages of one frame that came across the core.
struct Crossing {
  uint64_t frame;  // the same in a log and its mirror
  vault::Origin origin;
  SharedNames names;

  static uint64_t id_of(vault::LogId log, vault::Extent frame) { return log + frame.bits; }
};

// What one host knows of one gang's crossings into one rack.
class Crossings {
 public:
  void add(Crossing crossing) { known_.push_back(std::move(crossing)); }
  proto::Crossings list(const proto::ListCrossings& request) const;

 private:
  std::deque<Crossing> known_;
};

// What this host has sent, kept in memory until a while after its gang has closed. It lives as long
// as the loop runs. Loop only.
class Departures {
 public:
  explicit Departures(rack::Member& member);

  // Where to note all that a move gets across, from before it sends its first page.
  std::shared_ptr<Crossings> witness(const proto::MoveOrder& order);

 private:
  struct ToRack {
    std::shared_ptr<Crossings> crossings = std::make_shared<Crossings>();
    std::vector<uint64_t> moves;
    Time last_open;
  };

  Task<> forget_closed_gangs();

  rack::Member& member_;
  std::map<std::pair<std::string, std::string>, ToRack> sent_;  // by gang and rack
};

}  // namespace gangway::dedup
