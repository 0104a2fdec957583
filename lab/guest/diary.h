#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "machine.h"

namespace lab {

// What a copy tells the lab: its log, its side log and its counter, as README.md describes them.
class Diary {
 public:
  Diary(const Spec& spec, std::string host, const Machine& machine)
      : spec_(spec), host_(std::move(host)), machine_(machine) {}

  void started();
  void resumed(bool loaded);
  void paused();
  void wrote();
  void held(double share);
  void proved(bool intact, bool running);

 private:
  void began(const char* event, nlohmann::json line);
  void wait_at_gate(const char* suffix) const;
  void append(const std::string& path, const char* event, int64_t ns, nlohmann::json line) const;

  const Spec& spec_;
  std::string host_;
  const Machine& machine_;
  volatile uint64_t* counter_ = nullptr;
};

}  // namespace lab
