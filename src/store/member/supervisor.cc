// Surveys the other members, and starts or stops etcd as the rules say.
#include "store/member/supervisor.h"

#include <thread>

#include "base/log.h"
#include "security/authority.h"
#include "security/files.h"
#include "security/grpc.h"

namespace baton::member {
namespace {

constexpr Duration kBusyStep = 25ms;
constexpr Duration kIdleStep = 100ms;
constexpr Duration kAfterFailure = 200ms;
constexpr Duration kComplainEvery = 10s;

Time now() {
  return std::chrono::steady_clock::now();
}

}  // namespace

Supervisor::Supervisor(Members members, const std::filesystem::path& data_directory, EtcdSettings settings)
    : members_(std::move(members)),
      settings_(std::move(settings)),
      disk_(data_directory),
      credentials_(security::client_credentials(settings_.certificates)),
      reports_(members_, settings_.certificates, credentials_) {}

void Supervisor::run(const std::function<bool()>& stop_requested) {
  while (!stop_requested()) {
    try {
      step();
      std::this_thread::sleep_for(open_to_clients_ && report_->has_leader() ? kIdleStep : kBusyStep);
    } catch (const std::runtime_error& error) {
      log::warning("starting over", {{"error", error.what()}});
      reports_.publish(std::nullopt);
      report_.reset();
      etcd_.reset();
      std::this_thread::sleep_for(kAfterFailure);
    }
  }
  if (etcd_) etcd_->shut_down();
}

void Supervisor::step() {
  if (!report_) begin_waiting();
  if (etcd_) return watch_etcd();
  wait();
}

void Supervisor::enter(Report::State state) {
  report_->set_state(state);
  report_->set_stint(absl::Uniform<uint64_t>(random_));
  reports_.publish(report_);
  since_ = now();
}

void Supervisor::begin_waiting() {
  etcd_.reset();
  open_to_clients_ = false;
  const Position position = disk_.set_aside();
  report_.emplace();
  report_->set_name(members_.self.name);
  report_->set_last_term(position.term);
  report_->set_last_index(position.index);
  enter(Report::WAITING);
  complain_at_ = now() + kComplainEvery;
  log::info("waiting", {{"last_term", position.term}, {"last_index", position.index}});
}

void Supervisor::wait() {
  const Survey survey = reports_.survey();
  if (should_found(*report_, survey)) return found(survey);
  if (!any_has_leader(survey)) since_ = now();
  if (const auto through = join_through(*report_, survey, now() - since_)) return join(members_.others[*through]);
  if (!any_has_leader(survey)) name_the_missing(survey);
}

void Supervisor::name_the_missing(const Survey& survey) {
  if (now() < complain_at_) return;
  complain_at_ = now() + kComplainEvery;
  for (size_t i = 0; i < survey.size(); ++i) {
    if (survey[i]) continue;
    log::warning(
        "the store has no quorum, and needs this member: run it, with an empty disk if its own is lost. "
        "If it is gone for good, restart the others with another in its place in --members",
        {{"member", members_.others[i].name}, {"address", members_.others[i].for_reports()}});
  }
}

void Supervisor::found(const Survey& survey) {
  enter(Report::FOUNDING);
  if (!unchanged(survey, reports_.survey())) return enter(Report::WAITING);
  log::info("founding the store from this member's disk");
  disk_.revive();
  start_etcd({});
}

void Supervisor::join(const Address& through) {
  enter(Report::JOINING);
  log::info("joining", {{"through", through.name}});
  EtcdAdmin other{through.for_clients(), credentials_};
  start_etcd(other.replace_member(settings_.url(members_.self.for_peers())));
  join_by_ = now() + join_patience_;
}

void Supervisor::start_etcd(const std::vector<std::string>& peer_urls) {
  open_to_clients_ = redundant_enough(peer_urls.size() + 1, members_.size());
  certify_etcd();
  etcd_.emplace(etcd_command(settings_, members_.self, disk_, peer_urls), disk_.lock());
  admin_.emplace(members_.self.for_clients(), credentials_);
}

void Supervisor::watch_etcd() {
  if (!etcd_->running()) throw std::runtime_error("etcd has exited");
  const std::optional<bool> has_leader = admin_->has_leader();
  report_->set_has_leader(has_leader.value_or(false));
  if (has_leader.has_value() && report_->state() != Report::SERVING) {
    enter(Report::SERVING);
    disk_.drop_kept();
    if (open_to_clients_) log::info("serving");
  }
  reports_.publish(report_);
  if (report_->state() == Report::JOINING && now() > join_by_) {
    join_patience_ *= 2;
    throw std::runtime_error("etcd has joined, but does not serve");
  }

  if (!open_to_clients_ && has_leader.has_value() && redundant_enough(admin_->count_members(), members_.size())) {
    open_to_clients_ = true;
    certify_etcd();
    log::info("serving");
  }
  follow_certificates();

  const Survey survey = report_->has_leader() ? Survey{} : reports_.survey();
  if (report_->has_leader() || any_has_leader(survey)) {
    since_ = now();
    complain_at_ = now() + kComplainEvery;
  } else if (should_stop(*report_, survey, now() - since_)) {
    log::warning("stopping etcd, which has no quorum");
    begin_waiting();
  } else {
    name_the_missing(survey);
  }
}

void Supervisor::follow_certificates() try {
  if (security::edition_of(settings_.certificates) != certificates_edition_) certify_etcd();
} catch (const std::runtime_error& error) {
  log::warning("keeping the old certificate", {{"error", error.what()}});
}

// etcd reads its certificate for every connection. Clients accept only the store's name, so leaving that out keeps
// them from writing while too few disks would hold the write.
void Supervisor::certify_etcd() {
  certificates_edition_ = security::edition_of(settings_.certificates);
  if (settings_.certificates.empty()) return;
  std::vector<std::string> names = {kAdminName};
  if (open_to_clients_) names.emplace_back(security::kStoreName);
  const security::Certificates own = security::load_certificates(settings_.certificates);
  security::replace_file(disk_.etcd_certificate(), security::issue_for_etcd(own, members_.self.ip, names),
                         security::kPrivate);
}

}  // namespace baton::member
