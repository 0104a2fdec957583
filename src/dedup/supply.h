#pragma once

#include "dedup/arrivals.h"
#include "dedup/client.h"
#include "dedup/in_flight_pages.h"
#include "dedup/server.h"
#include "dedup/stock.h"
#include "vault/writer.h"

namespace gangway::dedup {

// All that this host does for one gang as a member of a destination rack: what it has, what it is
// getting, its log, and its shares of the index. Loop only.
class Supply : public std::enable_shared_from_this<Supply> {
 public:
  Supply(proto::Gang gang, vault::Vault& vault, rack::Member& member, Neighbours& neighbours,
         Arrivals& arrivals);
  // Takes stock of these guests, and of the logs that an earlier daemon left for this gang. Large
  // logs go on loading after it has returned.
  Task<> start(Residents residents);
  Task<> logs_loaded();
  void stop();
  bool stopped() const { return stopped_; }

  const proto::Gang& gang() const { return gang_; }
  bool is_sharing() const { return gang_.dedup() != proto::Gang::OFF; }
  page::Namer namer(std::string_view isolated_tenant, uint32_t attempt) const;
  Neighbours& neighbours() { return neighbours_; }
  const std::string& rack() const { return member_.rack(); }
  Arrivals& arrivals() { return arrivals_; }
  Stock& stock() { return stock_; }
  Client& client() { return client_; }
  Server& server();
  const std::shared_ptr<vault::Writer>& writer();
  InFlightPages& in_flight() { return in_flight_; }

  // Neighbours' calls.
  proto::Collected collect(const proto::Collect& request);
  Task<net::WithPayload<proto::Fetched>> fetch(const proto::Fetch& request);

 private:
  Task<> load_logs(std::vector<std::shared_ptr<vault::Log>> logs);

  const proto::Gang gang_;
  vault::Vault& vault_;
  rack::Member& member_;
  Neighbours& neighbours_;
  Arrivals& arrivals_;
  bool stopped_ = false;
  bool loading_ = false;
  Signal loaded_;
  Stock stock_;
  Client client_{neighbours_, gang_.id()};
  std::shared_ptr<Server> server_;
  std::shared_ptr<vault::Writer> writer_;
  InFlightPages in_flight_;
  Gate serving_{32};
};

}  // namespace gangway::dedup
