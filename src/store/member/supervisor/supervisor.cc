// Surveys the other members, and starts or stops etcd as the rules say.
#include "store/member/supervisor/supervisor.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>

#include <thread>

#include "base/check.h"
#include "base/log.h"
#include "security/authority.h"
#include "security/files.h"
#include "security/grpc.h"
#include "service/service.h"
#include "store/member/kernel/ports.h"

namespace baton::member {
namespace {

constexpr Duration kBusyStep = 25ms;
constexpr Duration kIdleStep = 100ms;
constexpr Duration kAfterFailure = 200ms;
constexpr Duration kComplainEvery = 10s;
// Each check costs two fsyncs.
constexpr Duration kCheckDiskEvery = 1s;
// Times the failures in a row after the first: long enough for the others to found the store and join it.
constexpr Duration kBackoff = 2s;
constexpr Duration kLongestBackoff = 10s;
// An etcd that had run for this long was working, so its failure is the first in a row.
constexpr Duration kStableAfter = 1min;
// A founder waits this long for the others to store its term, and then chooses another.
constexpr Duration kTermPatience = 10s;
constexpr Duration kAskAboutTermEvery = 5ms;
// Between two checks of the live database: at least this long, and at least so many times what the last one took.
constexpr Duration kCheckDatabaseEvery = 10s;
constexpr int kRestPerCheck = 50;
constexpr Duration kRetryCertificateAfter = 1s;
constexpr Duration kReadRevokedEvery = 1s;
// How long a revocation waits for a moment at which etcd can restart with its identity.
constexpr Duration kRestartPatience = 20s;
// Each look is a survey, which a member that is down holds up for a second.
constexpr Duration kRemoveRevokedEvery = 5s;
constexpr Duration kAskAboutAdoptedEvery = 2s;
// An etcd counts as hung once it has applied nothing between so many looks, and another member was ahead at each.
constexpr Duration kLookForHangEvery = 2s;
constexpr int kLooksAtHang = 2;
// A joiner's etcd puts two questions to a member that has hung, and waits 10 s for each answer.
constexpr Duration kPatienceWithSilence = 10s;
// For copying and loading a database. That took about a third as long in a busy store of 1.6 GB.
constexpr Rate kSlowestStart = Rate::of(16_MiB, 1s);

Time now() {
  return std::chrono::steady_clock::now();
}

// Null if it needs no operator, or if another member can say more.
const char* advice_on(Obstacle obstacle) {
  switch (obstacle) {
    case Obstacle::kNotCreated:
      return "every member's disk is empty. If this cluster has had a store, mount its disks. "
             "If it is new, stop one member and run baton-store there once with --create";
    case Obstacle::kForeignDisk:
      return "this disk belongs to another cluster, so this member stays out and leaves it untouched. "
             "Restart it with the right disk, or with an empty one";
    case Obstacle::kTooFewDisks:
      return "only a minority of the members have a usable disk of this cluster. Mount or repair the others, and "
             "check that --members lists them. If they are lost, stop this member and run baton-store here once with "
             "--accept-data-loss";
    case Obstacle::kBestLogUnusable:
      return "a member that is damaged or cannot run etcd has committed writes that no other disk has. "
             "Repair its disk, or copy its data directory to one that works. If its database is damaged, stop this "
             "member and run baton-store here once with --accept-data-loss";
    case Obstacle::kEtcdTooNew:
      return "this member has the best log, but most of the others run an older etcd, which could not join it. "
             "Upgrade etcd on more members, and restart baton-store there";
    default:
      return nullptr;
  }
}

Revoked revoked_by_any(const Survey& survey) {
  Revoked revoked;
  for (const auto& other : survey) {
    if (other) revoked.insert(other->revoked().begin(), other->revoked().end());
  }
  return revoked;
}

// etcd 3.4 and 3.5 answer every call at their port for peers too.
std::string address_to_call(const Address& member, const Report& its_report) {
  return its_report.on_spare_port() ? member.for_peers() : member.for_clients();
}

}  // namespace

Supervisor::Supervisor(Members members, const std::filesystem::path& data_directory, EtcdSettings settings,
                       store::Transaction first_write, Rewriter rewriter, Continues continues)
    : members_(std::move(members)),
      settings_(std::move(settings)),
      first_write_(std::move(first_write)),
      rewriter_(std::move(rewriter)),
      continues_(std::move(continues)),
      disk_(data_directory, rewriter_.reference_key),
      credentials_(security::client_credentials(settings_.certificates)),
      revoked_(security::read_revoked(settings_.certificates)),
      reports_(members_, settings_.certificates, credentials_, revoked_) {}

void Supervisor::run(const std::function<bool()>& stop_requested) {
  while (!stop_requested()) {
    try {
      step();
      if (open_to_clients_ && report_->has_leader()) service::announce_ready();
      std::this_thread::sleep_for(open_to_clients_ && report_->has_leader() ? kIdleStep : kBusyStep);
    } catch (const std::runtime_error& error) {
      // A call that fails since the guard has killed etcd is no failure of this member's.
      if (guard_ && guard_->tripped_by()) continue;
      on_failure(error.what());
      std::this_thread::sleep_for(kAfterFailure);
    }
  }
  if (etcd_) etcd_->shut_down();
  stop_etcd();
}

void Supervisor::on_failure(const std::string& error) {
  log::warning("starting over", {{"error", error}});
  // If it was only that another member did not let it join, nothing is wrong with this one.
  if (!std::exchange(asking_to_join_, false)) {
    const bool was_stable = report_ && report_->state() == Report::SERVING && now() - started_at_ > kStableAfter;
    failures_ = was_stable ? 1 : failures_ + 1;
    back_off_until_ = now() + std::min(kBackoff * (failures_ - 1), kLongestBackoff);
  }
  reports_.publish(std::nullopt);
  report_.reset();
  stop_etcd();
}

void Supervisor::stop_etcd() {
  etcd_.reset();
  guard_.reset();
  // This waits for a check that is under way.
  damage_ = {};
  upkeep_.reset();
  open_to_clients_ = false;
  settled_ = false;
  restart_by_.reset();
  resumed_ = false;
  on_spare_port_ = false;
  revoked_were_needed_ = false;
  joins_beside_silence_ = false;
}

void Supervisor::step() {
  if (!report_) begin_waiting();
  if (guard_ && guard_->tripped_by()) on_rename();
  if (on_spare_port_ && !awaits_members_ && !disk_.expects_copy()) resume_etcd(/*for_a_copy=*/false);
  // etcd checks a certificate only when a connection is made.
  if ((follow_revocations() || drop_lifted_revocations()) && etcd_ && !restart_by_)
    restart_by_ = now() + kRestartPatience;
  if (restart_by_) restart_etcd();
  if (etcd_) return watch_etcd();
  wait();
}

void Supervisor::enter(Report::State state) {
  report_->set_state(state);
  report_->set_stint(absl::Uniform<uint64_t>(random_));
  reports_.publish(report_);
  since_ = now();
}

void Supervisor::read_marks(Report& report) const {
  report.set_cluster_id(disk_.cluster_id());
  report.set_founding_allowed(disk_.founding_allowed());
  report.set_member_count(disk_.member_count());
  report.set_founding_term(disk_.founding_term());
  report.set_incomplete(disk_.incomplete());
  const std::set<uint64_t> replaced = disk_.replaced_terms();
  report.mutable_replaced_terms()->Assign(replaced.begin(), replaced.end());
}

void Supervisor::begin_waiting() {
  stop_etcd();
  Report report;
  report.set_name(members_.self.name);
  report.set_failures(failures_);
  report.set_etcd_release(settings_.release);
  report.set_on_spare_port(false);
  report.add_listed(members_.self.for_peers());
  for (const Address& other : members_.others) report.add_listed(other.for_peers());
  report.mutable_revoked()->Assign(revoked_.begin(), revoked_.end());
  report_ = report;
  read_disk();
  keys_have_whole_log_ = false;
  committed_ = 0;
  enter(Report::WAITING);
  check_disk_at_ = now();
  complain_at_ = now() + kComplainEvery;
  log::info(
      "waiting",
      {{"cluster", report_->cluster_id()}, {"last_term", report_->last_term()}, {"last_index", report_->last_index()}});
}

// Puts what the disk holds in the report.
void Supervisor::read_disk() {
  BATON_CHECK(!etcd_);
  Report& report = *report_;
  LogSummary summary;
  Findings found;
  unreadable_ = false;
  try {
    summary = disk_.log();
    found = disk_.check();
    report.set_uncompared(disk_.uncompared());
    read_marks(report);
  } catch (const std::runtime_error& error) {
    // The others cannot start without its answer.
    unreadable_ = true;
    disk_error_ = error.what();
    report.set_unfit(true);
  }
  if (!found.damage.empty()) {
    log::error("this member's database is damaged. If no other member has a sound one, restore a backup",
               {{"error", found.damage}});
  }
  if (found.log_is_garbled) log::warning("this member's log ends in garbage. Check its disk");
  // In a store of one there is no better copy to wait for, so an operator may accept the loss.
  report.set_damaged(!found.damage.empty() && !(members_.size() == 1 && report.founding_allowed()));
  report.set_log_is_cut(found.log_is_cut);
  report.set_log_is_garbled(found.log_is_garbled);
  report.set_only_log_is_damaged(found.only_log_is_damaged);
  report.set_last_term(summary.last.term);
  report.set_last_index(summary.last.index);
  report.set_commit_index(summary.commit_index);
  *report.mutable_log_end() = found.log_end;
  // The others judge the keys by what the report says of their disk, so they must not get these with an older one.
  reports_.publish(std::nullopt);
  own_past_ = {std::move(found.reference), found.keys.newest()};
  reports_.set_keys(std::move(found.keys));
}

void Supervisor::wait() {
  const Survey survey = reports_.survey();
  if (!keys_have_whole_log_ && !unreadable_ && compares_whole_log(*report_, survey)) {
    keys_have_whole_log_ = true;
    return reports_.set_keys(disk_.check(/*whole_log=*/true).keys);
  }
  if (!report_->damaged() && is_contradicted(*report_, reports_.keys(), survey)) {
    log::error("this member's database is damaged: it has other keys than the other members' disks");
    report_->set_damaged(true);
    enter(Report::WAITING);
  }
  check_fitness(survey);
  awaits_members_ = all_know_spare_ports(survey);
  if (const uint64_t term = term_to_store(*report_, survey)) store_term(term);
  if (should_found(*report_, survey) && !lacks_witness(*report_, reports_.keys(), survey)) return found(survey);
  if (!any_has_leader(survey)) since_ = now();
  none_serves_ = none_serves(survey, none_serves_);
  if (const auto through = join_through(*report_, survey, now() - since_); through && !none_serves_) {
    adopt_revocations(survey);
    joins_beside_silence_ = std::ranges::any_of(survey, [](const auto& other) { return !other; });
    return join(members_.others[*through], *survey[*through]);
  }
  if (!announced_ && !others_may_serve(survey, reports_.count_stopped())) announce_ready_without_a_store();
  complain(survey);
}

// It may be waiting for members that are started only once its own start has returned. But one whose certificate the
// others turn down cannot tell whether they serve, and the next must not be restarted.
void Supervisor::announce_ready_without_a_store() {
  if (reports_.is_refused() || !security::validity_problem(settings_.certificates).empty()) return;
  announced_ = true;
  service::announce_ready();
}

void Supervisor::store_term(uint64_t term) {
  disk_.set_founding_term(term);
  report_->set_founding_term(term);
  reports_.publish(report_);
}

void Supervisor::check_fitness(const Survey& survey) {
  const auto is_wrong = [&](const std::string& id) { return names_another_cluster(id, members_.cluster_id); };
  const auto led = std::ranges::find_if(survey, [](const auto& other) { return other && other->has_leader(); });
  if (is_wrong(report_->cluster_id())) {
    disk_error_ = "its disk belongs to another cluster than --cluster-id: " + report_->cluster_id();
  } else if (led != survey.end() && is_wrong(led->value().cluster_id())) {
    disk_error_ = "the other members serve another cluster than --cluster-id: " + led->value().cluster_id();
  } else if (is_taken_out(members_.self.for_peers(), survey)) {
    disk_error_ = "the members that serve do not list it in their --members";
  } else if (reports_.is_refused()) {
    disk_error_ = "another member has revoked its certificate, so it needs a new one";
  } else if (now() >= check_disk_at_ &&
             (unreadable_ || obstacle_to_founding(*report_, survey) != Obstacle::kForeignDisk)) {
    uint64_t database_bytes = 0;
    for (const auto& other : survey) database_bytes = std::max(database_bytes, other ? other->database_bytes() : 0);
    try {
      Report marks;
      read_marks(marks);
      if (!unreadable_) disk_.check_writable(Bytes{database_bytes});
      disk_error_.clear();
      // The disk can be read again, or has given up a damaged copy to make room.
      if (unreadable_ || disk_.incomplete() != report_->incomplete()) begin_waiting();
    } catch (const std::system_error& error) {
      if (disk_error_.empty()) complain_at_ = now();
      disk_error_ = error.what();
    }
    check_disk_at_ = now() + kCheckDiskEvery;
  }
  const bool unfit = !disk_error_.empty() || now() < back_off_until_;
  if (unfit == report_->unfit()) return;
  report_->set_unfit(unfit);
  enter(Report::WAITING);
}

void Supervisor::complain(const Survey& survey) {
  if (now() < complain_at_) return;
  complain_at_ = now() + kComplainEvery;
  if (!disk_error_.empty()) {
    log::error("this member stays out until this is put right", {{"error", disk_error_}});
  }
  const char* advice = etcd_ ? nullptr : advice_on(obstacle_to_founding(*report_, survey));
  if (advice != nullptr) log::error(advice, {{"cluster", report_->cluster_id()}});
  if (!etcd_ && should_found(*report_, survey)) {
    log::error(
        "this member has the best copy, but no other disk is recent enough to check it. Mount or repair the others. "
        "If they are lost, stop this member and run baton-store here once with --accept-data-loss");
  }
  for (size_t i = 0; i < survey.size() && !any_has_leader(survey); ++i) {
    if (survey[i]) continue;
    log::warning(
        "the store has no quorum, and needs this member: run it, with an empty disk if its own is lost. "
        "If it is gone for good, restart the others without it in --members",
        {{"member", members_.others[i].name}, {"address", members_.others[i].for_reports()}});
  }
}

void Supervisor::found(const Survey& survey) {
  const uint64_t term = founding_term(*report_, survey);
  disk_.add_replaced_terms(terms_to_replace(*report_, survey));
  read_marks(*report_);
  store_term(term);
  enter(Report::FOUNDING);
  for (;; std::this_thread::sleep_for(kAskAboutTermEvery)) {
    const Survey latest = reports_.survey();
    if (!unchanged(survey, latest)) return enter(Report::WAITING);
    if (term_is_stored(*report_, latest)) break;
    if (now() > since_ + kTermPatience) {
      log::warning("the store cannot start, since too few members have stored its new term. Check their disks");
      return enter(Report::WAITING);
    }
  }
  log::info("founding the store from this member's disk", {{"term", report_->founding_term()}});
  adopt_revocations(survey);
  disk_.unsettle();
  disk_.revive(report_->founding_term());
  // Once etcd has logged an entry of the new founding, the witness could not bear this copy out again.
  disk_.mark_compared();
  database_size_ = exists(disk_.live_database()) ? Bytes{file_size(disk_.live_database())} : Bytes{};
  start_etcd({});
}

void Supervisor::finish_founding(const etcdserverpb::ResponseHeader& header) {
  admin_->set_peer_url(header.member_id(), settings_.url(members_.self.for_peers()));
  // An empty store has nothing to rewrite, so its first clients need not wait.
  if (header.revision() == 1) add_missing_checksums(*admin_, disk_, rewriter_);
  if (disk_.is_for_new_cluster()) admin_->commit({first_write_});
}

void Supervisor::join(const Address& through, const Report& its_report) {
  const std::string& cluster_id = its_report.cluster_id();
  enter(Report::JOINING);
  log::info("joining", {{"through", through.name}});
  EtcdAdmin other{address_to_call(through, its_report), credentials_};
  asking_to_join_ = true;
  const uint64_t term = other.progress().raftterm();
  const bool has_diverged = own_past_.entry.revision != 0 && !continues_(own_past_, other.read(own_past_.entry.key));
  asking_to_join_ = false;
  if (has_diverged) disk_.mark_diverged();
  if (report_->cluster_id() != cluster_id) disk_.end_founding();
  disk_.unsettle();
  disk_.begin_joining(term, report_->log_is_cut());
  disk_.set_cluster_id(cluster_id);
  disk_.add_replaced_terms({its_report.replaced_terms().begin(), its_report.replaced_terms().end()});
  read_marks(*report_);
  asking_to_join_ = true;
  const std::string own_url = settings_.url(members_.self.for_peers());
  std::vector<std::string> others = other.replace_member(own_url, all_peer_urls());
  // This member's vote takes the place of the revoked one's. If that one leads, etcd would refuse its snapshot.
  if (const std::vector<std::string> revoked = revoked_peer_urls(); !revoked.empty()) {
    others = other.remove_members(revoked, members_.size(), /*with_stand_ins=*/false);
    std::erase(others, own_url);
  }
  const uint64_t committed = other.progress().raftindex();
  asking_to_join_ = false;
  disk_.complete_at(committed);
  disk_.expect_copy(report_->log_end());
  database_size_ = Bytes{its_report.database_bytes()};
  start_etcd(others);
}

std::vector<std::string> Supervisor::all_peer_urls() const {
  std::vector<std::string> urls = {settings_.url(members_.self.for_peers())};
  for (const Address& other : members_.others) urls.push_back(settings_.url(other.for_peers()));
  return urls;
}

void Supervisor::start_etcd(const std::vector<std::string>& peer_urls, bool was_open) {
  // A joiner lets clients in once its copy has been compared.
  open_to_clients_ = members_.size() == 1 || (was_open && !disk_.expects_copy());
  certify_etcd();
  // Without TLS, only the port can keep them out.
  on_spare_port_ = settings_.certificates.empty() && (disk_.expects_copy() || (awaits_members_ && !open_to_clients_));
  report_->set_on_spare_port(on_spare_port_);
  Address address = members_.self;
  if (on_spare_port_) address.client_port = spare_port(address.ip);
  std::vector<std::string> command = etcd_command(settings_, address, disk_, peer_urls);
  // No other disk has a lone member's writes, and a log whose end has been wiped looks like one that was torn. So each
  // write reaches the database before it is confirmed, which then shows how long the log was.
  if (members_.size() == 1) command.emplace_back("--backend-batch-limit=1");
  Revoked refused = revoked_;
  refused.insert(adopted_.begin(), adopted_.end());
  if (!refused.empty()) {
    const std::string list = to_revocation_list(refused, security::load_certificates(settings_.certificates));
    security::replace_file(disk_.revocation_list(), list, security::kPublic);
    for (const char* flag : {"--client-crl-file=", "--peer-crl-file="}) {
      command.push_back(flag + disk_.revocation_list().string());
    }
  }
  guard_.emplace();
  if (!peer_urls.empty() && !disk_.expects_copy()) guard_database();
  etcd_.emplace(std::move(command), disk_.lock(), STDOUT_FILENO, &*guard_);
  admin_.emplace(address.for_clients(), credentials_);
  upkeep_.emplace(*admin_, disk_, settings_, rewriter_);
  started_at_ = now();
}

// Nobody can send a lone member a database.
void Supervisor::guard_database() {
  if (members_.size() > 1) guard_->arm(disk_.live_database().parent_path());
}

void Supervisor::watch_etcd() {
  if (!etcd_->running()) throw std::runtime_error("etcd has exited");
  const std::optional<etcdserverpb::StatusResponse> status = admin_->status();
  if (status) on_status(*status);
  report_->set_has_leader(status && status->leader() != 0);
  reports_.publish(report_);
  // While the quorum needs the identity that it has kept, it could not join anew, however long its copy takes.
  if (resumed_ && report_->state() != Report::SERVING && !may_give_up_identity(reports_.survey())) started_at_ = now();
  const Duration patience =
      start_patience_ + kSlowestStart.time_for(database_size_) + (joins_beside_silence_ ? kPatienceWithSilence : 0s);
  if (report_->state() != Report::SERVING && now() > started_at_ + patience) {
    start_patience_ *= 2;
    throw std::runtime_error("etcd has started, but does not serve");
  }
  follow_certificates();
  if (report_->state() == Report::SERVING) check_database();
  // In a smaller store, the others are no majority without this member and a joiner.
  if (report_->state() == Report::SERVING && members_.size() >= 5) stop_if_hung();

  const Survey survey = report_->has_leader() ? Survey{} : reports_.survey();
  if (report_->has_leader() || any_has_leader(survey)) {
    since_ = now();
    complain_at_ = now() + kComplainEvery;
  } else if (should_stop(*report_, survey, now() - since_)) {
    // If it would have stopped at once, the others had stopped first. Otherwise it may be what cost them their quorum.
    if (report_->state() == Report::JOINING && !should_stop(*report_, survey, 0s)) {
      throw std::runtime_error("etcd has not joined, and the store has no quorum");
    }
    log::warning("stopping etcd, which has no quorum");
    begin_waiting();
  } else {
    complain(survey);
  }
}

// etcd answers only once it has caught up.
void Supervisor::on_status(const etcdserverpb::StatusResponse& status) {
  report_->set_database_bytes(status.dbsize());
  database_size_ = Bytes{report_->database_bytes()};
  report_->set_applied_index(status.raftappliedindex());
  committed_ = status.raftindex();
  const bool was_serving = settled_ && open_to_clients_;
  if (report_->state() == Report::FOUNDING) finish_founding(status.header());
  if (report_->state() != Report::SERVING && !finish_joining()) return;
  // A member that serves has compared its database, and cannot be given another.
  BATON_CHECK(members_.size() == 1 || guard_->is_armed());
  if (now() - started_at_ > kStableAfter) failures_ = 0;
  keep_quorum_large(status);
  if (!open_to_clients_ && !on_spare_port_ && has_enough_members()) {
    open_to_clients_ = true;
    certify_etcd();
  }
  if (!settled_ && majority_serves(*report_, reports_.survey())) {
    disk_.set_member_count(members_.size());
    disk_.settle();
    settled_ = true;
  }
  if (on_spare_port_) {
    const Survey survey = reports_.survey();
    const bool may_open = settled_ && has_enough_members() && may_restart_to_open(*report_, survey);
    awaits_members_ = !may_open && all_know_spare_ports(survey);
  }
  if (settled_ && open_to_clients_ && !was_serving) {
    log::info("serving", {{"cluster", report_->cluster_id()}});
  }
  if (!revoked_.empty() && now() >= remove_revoked_at_) {
    remove_revoked();
    stop_if_revoked_are_needed(status);
    remove_revoked_at_ = now() + kRemoveRevokedEvery;
  }
  upkeep_->on_status(status, open_to_clients_ && status.leader() != 0);
}

bool Supervisor::has_enough_members() {
  return redundant_enough(admin_->count_members(), members_.size());
}

// A founder has only itself to catch up with, and checked its database while it waited. False: try again.
bool Supervisor::finish_joining() {
  guard_database();
  if (report_->state() == Report::JOINING) {
    // Until it has loaded a database that came before the guard was armed, etcd answers from the old one.
    if (disk_.expects_copy() && disk_.newest_snapshot() > report_->applied_index()) return false;
    const std::string damage = admin_->find_damage(disk_);
    if (!damage.empty()) throw std::runtime_error("the copy that this member was sent is not sound: " + damage);
    if (!compare_with_others()) return false;
  }
  disk_.finish_joining();
  if (on_spare_port_ && has_enough_members()) awaits_members_ = false;
  if (on_spare_port_ && !awaits_members_) return false;
  reports_.set_keys({});
  enter(Report::SERVING);
  check_database_at_ = now() + kCheckDatabaseEvery;
  return true;
}

// The record of an erasure has no checksum, and may have gone bad in the leader's file before it was sent here. Throws
// if this copy differs, and is false if neither a member that serves nor the old copies bear it out.
bool Supervisor::compare_with_others() {
  const Survey survey = reports_.survey();
  bool any_serves = false;
  bool differs = false;
  for (size_t i = 0; i < survey.size(); ++i) {
    if (survey[i].value_or(Report{}).state() != Report::SERVING) continue;
    any_serves = true;
    try {
      EtcdAdmin other{address_to_call(members_.others[i], survey[i].value_or(Report{})), credentials_};
      if (admin_->has_same_keys_as(other, disk_)) return true;
      differs = true;
    } catch (const std::runtime_error& error) {
      log::warning("cannot compare copies", {{"member", members_.others[i].name}, {"error", error.what()}});
    }
  }
  if (!differs) return !any_serves && (!disk_.uncompared() || compare_with_old_copies());
  disk_.mark_damaged();
  throw std::runtime_error("the copy that this member was sent is not sound: it has other keys than the store");
}

bool Supervisor::compare_with_old_copies() {
  if (reports_.keys().newest() == 0) return false;
  const KeyDigests keys = disk_.live_keys();
  if (!is_borne_out(*report_, reports_.keys(), keys, reports_.survey(keys.newest()))) return false;
  log::info("no member serves, but the old copies agree with the one that this member was sent");
  return true;
}

// Three members of five have a quorum of two. With a fourth on the list, even one that is down, a write needs all
// three.
void Supervisor::keep_quorum_large(const etcdserverpb::StatusResponse& status) try {
  const size_t all = members_.size();
  if (redundant_enough(all / 2 + 1, all) || status.leader() != status.header().member_id()) return;
  const size_t present = admin_->count_members();
  if (present == 0 || redundant_enough(present, all)) return;
  if (open_to_clients_ || should_list_absent(*report_, reports_.survey())) admin_->list_absent_member(all_peer_urls());
} catch (const std::runtime_error& error) {
  log::warning("the store lists too few members", {{"error", error.what()}});
}

// A member whose database goes bad while it serves starts over, before others copy the damage. A lone one has nobody to
// copy from, so it carries on.
void Supervisor::on_damage(const std::string& damage) {
  if (members_.size() > 1) throw std::runtime_error(damage);
  log::error("this member's database is damaged, and will not start again like this", {{"error", damage}});
  // The next compaction takes the proof of this away.
  if (absl::StrContains(damage, Erasures::kHasOtherKeys)) disk_.mark_damaged();
}

void Supervisor::check_database() {
  if (!damage_.valid()) {
    if (now() < check_database_at_) return;
    check_database_at_ = now();
    damage_ = std::async(std::launch::async, [this] { return admin_->find_damage(disk_); });
  } else if (damage_.wait_for(0s) == std::future_status::ready) {
    if (const std::string damage = damage_.get(); !damage.empty()) on_damage(damage);
    check_database_at_ = now() + std::max<Duration>(kCheckDatabaseEvery, kRestPerCheck * (now() - check_database_at_));
  }
}

void Supervisor::stop_if_hung() {
  if (now() < look_for_hang_at_) return;
  const bool stands_still = std::exchange(applied_at_last_look_, report_->applied_index()) == report_->applied_index();
  looks_at_hang_ = stands_still && holds_up_a_joiner(*report_, reports_.survey()) ? looks_at_hang_ + 1 : 0;
  look_for_hang_at_ = now() + kLookForHangEvery;
  if (looks_at_hang_ >= kLooksAtHang)
    throw std::runtime_error("etcd has hung, and keeps others from joining. Check its disk");
}

// True if the list has changed.
bool Supervisor::follow_revocations() try {
  if (now() < read_revoked_at_) return false;
  read_revoked_at_ = now() + kReadRevokedEvery;
  Revoked revoked = security::read_revoked(settings_.certificates);
  if (revoked == revoked_) return false;
  log::info("the list of revoked certificates has changed", {{"revoked", revoked.size()}});
  revoked_ = std::move(revoked);
  report_->mutable_revoked()->Assign(revoked_.begin(), revoked_.end());
  reports_.publish(report_);
  std::erase_if(adopted_, [&](const std::string& serial) { return revoked_.contains(serial); });
  reports_.set_revoked(revoked_);
  return true;
} catch (const std::runtime_error& error) {
  log::error("keeping the old list of revoked certificates", {{"error", error.what()}});
  return false;
}

// A new machine lacks the file, so its etcd refuses what the others list too. Whom to remove is left to them.
void Supervisor::adopt_revocations(const Survey& survey) {
  last_heard_ = survey;
  adopted_ = revoked_by_any(last_heard_);
  std::erase_if(adopted_, [&](const std::string& serial) { return revoked_.contains(serial); });
  if (adopted_.empty()) return;
  log::warning(
      "other members have revoked certificates that this one's file lacks. Its etcd refuses those too; add them",
      {{"serials", absl::StrJoin(adopted_, " ")}});
}

// True if one has gone from the files of all the others. One that does not answer still lists what it last did.
bool Supervisor::drop_lifted_revocations() {
  if (adopted_.empty() || !etcd_ || now() < ask_about_adopted_at_) return false;
  const Survey survey = reports_.survey();
  ask_about_adopted_at_ = now() + kAskAboutAdoptedEvery;
  for (size_t i = 0; i < survey.size(); ++i) {
    if (survey[i]) last_heard_[i] = survey[i];
  }
  const Revoked listed = revoked_by_any(last_heard_);
  if (std::erase_if(adopted_, [&](const std::string& serial) { return !listed.contains(serial); }) == 0) return false;
  log::info("the other members have lifted a revocation that this one had taken from them");
  return true;
}

std::vector<std::string> Supervisor::revoked_peer_urls() {
  std::vector<std::string> urls;
  for (size_t i = 0; i < members_.others.size(); ++i) {
    if (reports_.is_revoked(i)) urls.push_back(settings_.url(members_.others[i].for_peers()));
  }
  return urls;
}

// etcd believes whoever it dials, so a revoked member votes for as long as it is listed.
void Supervisor::remove_revoked() try {
  const bool may_remove = may_remove_revoked(*report_, reports_.survey());
  const std::vector<std::string> revoked = revoked_peer_urls();
  if (may_remove && !revoked.empty()) admin_->remove_members(revoked, members_.size(), /*with_stand_ins=*/true);
} catch (const std::runtime_error& error) {
  log::warning("cannot remove a revoked member", {{"error", error.what()}});
}

// With half of the members revoked, none can be removed. It takes two looks, since one that has a new certificate may
// have been too slow to show it.
void Supervisor::stop_if_revoked_are_needed(const etcdserverpb::StatusResponse& status) {
  const bool are_needed = status.leader() != 0 && 2 * revoked_peer_urls().size() >= members_.size();
  if (std::exchange(revoked_were_needed_, are_needed) && are_needed) {
    throw std::runtime_error("every quorum needs a revoked member. Give those new certificates");
  }
}

// For a revocation, once the moment is right.
void Supervisor::restart_etcd() {
  const bool may_resume = resumed_ || (settled_ && open_to_clients_ && members_.size() > 1);
  const bool may_wait = members_.size() > 1 && now() < restart_by_;
  const bool is_led = may_resume && report_->has_leader() && majority_serves(*report_, reports_.survey());
  if (may_wait && !is_led) return;
  if (is_led) remove_revoked();
  // One that has had no quorum since its last restart does not answer.
  const bool answers = may_resume && (report_->state() == Report::SERVING || report_->has_leader());
  if (answers) committed_ = admin_->progress().raftindex();
  if (may_resume) return resume_etcd(/*for_a_copy=*/false);
  leave_and_stop_etcd();
  begin_waiting();
}

void Supervisor::leave_and_stop_etcd() {
  report_->set_has_leader(false);
  enter(Report::JOINING);
  etcd_->shut_down();
  stop_etcd();
}

// The guard has killed etcd. If that was for a leader's database, the member has fallen far behind. It then starts
// closed to clients, as a joiner does, and the leader sends the database again.
void Supervisor::on_rename() {
  const bool for_a_copy = Disk::names_a_sent_database(guard_->tripped_by().value());
  log::info(for_a_copy ? "restarting etcd, closed to clients until the leader's database has been compared"
                       : "restarting etcd, which has replaced its database's file");
  resume_etcd(for_a_copy);
}

// The others may have no quorum without this member, and then it could not join them anew. So etcd keeps its identity.
// That is safe here alone: the disk has been in this process's hands all along, and is seen to have what etcd had.
void Supervisor::resume_etcd(bool for_a_copy) {
  BATON_CHECK(members_.size() > 1);
  const bool was_open = open_to_clients_;
  leave_and_stop_etcd();
  const LogSummary left = summarize_log(disk_.live());
  if (left.last.index < committed_ || left.is_garbled || !disk_.prepare_to_resume()) return begin_waiting();
  read_disk();
  if (unreadable_ || report_->damaged()) return begin_waiting();
  reports_.publish(report_);
  if (for_a_copy) disk_.expect_copy(report_->log_end());
  const std::vector<std::string> all = all_peer_urls();
  start_etcd({all.begin() + 1, all.end()}, was_open);
  resumed_ = true;
}

void Supervisor::follow_certificates() try {
  if (now() >= certify_at_ && security::edition_of(settings_.certificates) != certificates_edition_) certify_etcd();
} catch (const std::runtime_error& error) {
  certify_at_ = now() + kRetryCertificateAfter;
  log::warning("keeping the old certificate", {{"error", error.what()}});
}

// etcd reads its certificate for every connection. Clients accept only the store's name, so leaving that out keeps
// them from writing while too few disks would hold the write.
void Supervisor::certify_etcd() {
  if (settings_.certificates.empty()) return;
  const security::Edition edition = security::edition_of(settings_.certificates);
  std::vector<std::string> names = {kAdminName};
  if (open_to_clients_) names.emplace_back(security::kStoreName);
  const security::Certificates own = security::load_certificates(settings_.certificates);
  security::replace_file(disk_.etcd_certificate(), security::issue_for_etcd(own, members_.self.ip, names),
                         security::kPrivate);
  certificates_edition_ = edition;
}

}  // namespace baton::member
