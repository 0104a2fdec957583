#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "guest/socket.h"

namespace gangway::guest::qemu {

// A session with QEMU in its machine protocol, QMP. At the deadline, calls throw Error::kUnknown.
// QEMU accepts one session at a time.
class Monitor {
 public:
  using Json = nlohmann::json;

  Monitor(const Path& socket, Time deadline);
  void set_deadline(Time deadline);

  // Returns the command's result, or throws its error. `descriptor` is for "getfd".
  Json execute(const std::string& command, const Json& arguments = Json::object(),
               int descriptor = -1);
  // One string of a query's result, or "" if it has none such.
  std::string query(const std::string& command, const std::string& key);

 private:
  Json next_message();

  Socket socket_;
  Time deadline_;
  std::string received_;
  uint64_t last_id_ = random_id() >> 16;  // an earlier daemon's answers may still arrive
};

}  // namespace gangway::guest::qemu
