#pragma once

#include "control/fleet/rack_links.h"
#include "proto/domains.pb.h"

namespace gangway::control {

// Puts questions to the hosts' libvirts, through their racks' leaders. Loop only.
class LibvirtHosts {
 public:
  static constexpr char kUnanswered[] = "its host has not said whether it can be moved";

  LibvirtHosts(Records& records, RackLinks& racks) : records_(records), racks_(racks) {}

  // The answers of those hosts that have libvirt, and answer in time.
  Task<std::vector<proto::LibvirtAnswer>> ask(const Names& hosts, proto::AskLibvirt question);

  // One host's answer to each of these needs. Nothing if it does not answer.
  Task<std::optional<std::vector<std::string>>> ask_host(std::string host,
                                                         std::vector<std::string> needs,
                                                         Duration timeout);

  // By guest: why its host would refuse to move it now. The guests of a silent host are included.
  Task<std::map<std::string, std::string>> find_unmovable(proto::DrainRecord drain);

 private:
  Records& records_;
  RackLinks& racks_;
};

}  // namespace gangway::control
