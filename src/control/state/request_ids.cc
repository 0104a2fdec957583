#include "control/state/request_ids.h"

#include "page/digest.h"

namespace gangway::control {
namespace {

// These bits of a request's id are also its drain's.
std::string digits_of(uint64_t id) { return fmt::format("{:010x}", id % (uint64_t{1} << 40)); }

std::string names_in(const proto::DrainRecord& outline) {
  using Drain = proto::DrainRecord;
  const auto sorted = [](const auto& names) { return listed(Names(names.begin(), names.end())); };
  if (outline.kind() == Drain::STAGE_PAGES) return "stage " + sorted(outline.staging().places());
  if (outline.kind() == Drain::RETURN_GUESTS) return "return " + sorted(outline.targets());
  if (outline.kind() != Drain::MOVE_GUESTS) return "drain " + sorted(outline.places());
  Names guests;
  for (const Drain::Route& route : outline.routes()) guests.insert(route.guest());
  return fmt::format("move {} / {}", listed(guests), sorted(outline.targets()));
}

}  // namespace

std::string drain_id(uint64_t number) { return "d-" + digits_of(number); }

void erase_request_that_started(const Records& records, etcd::Transaction& to,
                                const std::string& drain) {
  const std::string name = drain.substr(drain.find('-') + 1);
  if (const etcd::Revision revision = records.requests.revision(name); revision != 0)
    records.requests.erase(to, name, revision);
}

RequestId::RequestId(const Records& records, uint64_t id, const std::string& what)
    : records_(records), name_(id == 0 ? "" : digits_of(id)), digest_(page::hash_text(what)) {}

RequestId::RequestId(const Records& records, uint64_t id, const proto::DrainRecord& outline)
    : RequestId(records, id, names_in(outline)) {}

RequestId::RequestId(const Records& records, const api::RollRequest& request)
    : RequestId(records, page::hash_text(listed(request.racks()), request.runner()),
                "roll " + listed(request.racks())) {}

const ledger::Stored<proto::RequestRecord>* RequestId::earlier() const {
  if (!is_stored()) return nullptr;
  const auto& stored = records_.requests.at(name_);
  if (stored.record.digest() == digest_) return &stored;
  const std::string& job = stored.record.job();
  throw Error(Error::kConflict, "that request_id has been used for another request{}{}",
              job.empty() ? "" : ", of ", job);
}

std::string RequestId::earlier_drain() const {
  if (name_.empty()) return "";
  // Even if the request's record has gone, hosts may still have the key of a drain with its id.
  std::string id = earlier() != nullptr ? earlier()->record.job() : "d-" + name_;
  const bool is_kept = records_.ledger.drains.at(id).revision != 0;
  if (is_kept && is_stored()) return id;
  if (!is_kept && !is_stored() && records_.ledger.retired.at(id).revision == 0) return "";
  throw Error(Error::kConflict, "that request_id has started drain {}{}", id,
              is_kept ? "" : ", which is no longer kept");
}

bool RequestId::is_stored() const {
  return records_.requests.revision(name_) != 0 || records_.requests.unreadable().contains(name_);
}

void RequestId::stage(etcd::Transaction& to, proto::RequestRecord result) const {
  if (name_.empty()) return;
  result.set_digest(digest_);
  records_.requests.put(to, name_, records_.requests.revision(name_), result);
}

void RequestId::stage_job(etcd::Transaction& to, const std::string& job) const {
  proto::RequestRecord result;
  result.set_job(job);
  stage(to, result);
}

}  // namespace gangway::control
