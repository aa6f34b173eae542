"""Relaunches models and restart tools among recovery commands, and checks the history."""

import argparse
import signal
import sys
import tempfile
import time
from functools import partial
from pathlib import Path

from check_launches import report_violations
from deployment import Deployment, HarnessError
from faults import log_message
from launch_contents import CONTAINER
from launch_driver import GROUP_COUNT, RETAIN_COUNT, LaunchDriver, ModelLaunch, ToolLaunch

RESTART = ["take_over", "acquire_pin", "read_restart", "finish_restart"]
CHECKPOINT = ["open_checkpoint", "write_checkpoint", "commit_checkpoint", "wait_for_checkpoint"]
TOOLS = ["put-files", "import", "rollback"]
# Intervals and durations: every recent epoch, a few that expire, and only the first.
AGE_RULES_MS = [(1, 4000), (100, 200), (3_600_000, 86_400_000)]


class Episodes:
    """Each episode starts and ends without an owner or an open epoch."""

    def __init__(self, driver: LaunchDriver) -> None:
        self.driver = driver
        self.random = driver.random
        self.timeout_seconds = driver.deployment.options.timeout_seconds

    def start_model(self, checkpoint_count: int) -> ModelLaunch:
        model = ModelLaunch(self.driver)
        model.run_steps(RESTART + CHECKPOINT * checkpoint_count)
        self.driver.audit_container()
        return model

    def finish_model(self, model: ModelLaunch) -> None:
        model.run_steps(["finish_run"])
        model.kill()
        self.driver.audit_container()

    def run_launch(
        self, kind: str, run_id: str = "job", rank_count: int = 0, source_epoch: int | None = None
    ) -> None:
        if kind == "model":
            self.finish_model(self.start_model(self.random.randint(1, 2)))
            return
        rank_count = rank_count or self.random.randint(1, 2)
        launch = ToolLaunch(self.driver, kind, rank_count, run_id, source_epoch)
        launch.start_ranks(self.random.sample(range(rank_count), rank_count))
        launch.wait_for_exit(True, self.timeout_seconds)
        self.driver.audit_container()

    def interrupt_model(
        self, last_step: str, is_suspended: bool, loses_log: bool, successor: str
    ) -> None:
        """Another launch takes over from a model, which then resumes unless it was killed."""
        steps = RESTART + CHECKPOINT * 3
        step_count = (
            len(steps) - len(CHECKPOINT) - steps[-len(CHECKPOINT) - 1 :: -1].index(last_step)
        )
        model = ModelLaunch(self.driver)
        model.run_steps(steps[:step_count])
        if is_suspended:
            model.process.send_signal(signal.SIGSTOP)
        else:
            model.kill()
        self.driver.audit_container()
        if loses_log:
            self.driver.rebuild_log()
        elif self.random.random() < 0.3:
            self.driver.restart_random_node()
        self.run_launch(successor)
        model.process.send_signal(signal.SIGCONT)
        model.run_steps(steps[step_count:])
        self.finish_model(model)

    def requeue_tool(self, tool: str, first_ranks: list[int], signal_name: str) -> None:
        """Some ranks of a launch never start. The next launch has its run id and another input.

        The first launch's processes get `signal_name`. If they keep running, only the token
        tells them from those of the second.
        """
        rank_count = max(*first_ranks, len(first_ranks)) + 1
        run_id = self.driver.make_name("job")
        sources = (self.random.sample(epochs := self.driver.list_intact_epochs(), len(epochs))) * 2
        first = ToolLaunch(self.driver, tool, rank_count, run_id, sources[0])
        first.start_ranks(first_ranks)
        first.send_signal(signal.Signals[signal_name])
        second = ToolLaunch(self.driver, tool, rank_count, run_id, sources[1])
        # The ranks that were missing go first, since they would complete the first launch's epoch.
        second.start_ranks([rank for rank in range(rank_count) if rank not in first_ranks])
        second.start_ranks(self.random.sample(first_ranks, len(first_ranks)))
        second.wait_for_exit(True, self.timeout_seconds)
        first.send_signal(signal.SIGCONT)
        first.wait_for_exit(False, 0.5)
        self.driver.audit_container()
        self.run_launch("model")

    def lose_data(
        self, object_name: str, age: int, later_checkpoint_count: int, next_action: str
    ) -> None:
        """Loses a value that a model wrote, and that is visible `age` epochs before its last one.

        Each checkpoint overwrites `state`, and only some items of the other objects.
        """
        model = self.start_model(5)
        epoch = list(self.driver.contents)[-1 - age]
        items = [
            item
            for item, tag in self.driver.contents[epoch]["items"].items()
            if item.startswith(object_name) and tag.startswith(f"{model.name}.")
        ]
        self.driver.lose_value(epoch, self.random.choice(items))
        model.run_steps(CHECKPOINT * later_checkpoint_count)
        self.finish_model(model)
        self.relaunch_model(next_action)

    def lose_epochs(self, epoch_count: int, next_action: str) -> None:
        """The last checkpoints of a model are lost whole, with the names that they created."""
        model = self.start_model(self.random.randint(0, 2))
        with self.driver.lose_epochs():
            model.run_steps(CHECKPOINT * epoch_count)
            self.finish_model(model)
        self.relaunch_model(next_action)

    def retain_by_age(self, rule_ms: tuple[int, int]) -> None:
        """A model commits under an age rule. A rollback then returns to the oldest epoch."""
        # Any command may prune a killed model's pin, and so release an epoch that an audit listed.
        self.driver.run_command("snapshot", "prune", CONTAINER)
        self.driver.set_retention(2, rule_ms)
        self.driver.audit_container()
        model = ModelLaunch(self.driver)
        model.run_steps([step for step in RESTART if step != "acquire_pin"])
        restart_index = self.random.randrange(7)
        for index in range(7):
            model.run_steps(CHECKPOINT)
            self.driver.audit_container()
            time.sleep(self.random.uniform(0, 0.2))
            if index == restart_index:
                self.driver.restart_random_node()
                self.driver.audit_container()
        self.finish_model(model)
        self.driver.audit_container(should_read_all=True)
        self.run_launch("rollback", source_epoch=min(self.driver.list_intact_epochs()))
        self.driver.set_retention(RETAIN_COUNT)

    def relaunch_model(self, next_action: str) -> None:
        if self.driver.is_newest_epoch_lost():
            self.run_launch("model")  # It stops at its restart.
            self.driver.choose_restart_epoch()
        if next_action == "killed takeover":
            ModelLaunch(self.driver).kill_during_step("take_over")
        elif next_action == "rebuild-log":
            self.driver.rebuild_log()
        elif next_action in TOOLS:
            self.run_launch(next_action)
            # Its commit has ended the choice, and that of put-files keeps the lost data.
            if self.driver.is_newest_epoch_lost():
                self.driver.choose_restart_epoch()
        self.run_launch("model")

    def list_fixed_episodes(self) -> list[partial[None]]:
        """Each reaches a known failure of launches or recovery, or covers a kind of age rule."""
        return [
            partial(self.interrupt_model, "read_restart", True, False, "model"),
            partial(self.interrupt_model, "open_checkpoint", True, True, "model"),
            *(partial(self.requeue_tool, tool, [0], "SIGSTOP") for tool in TOOLS),
            partial(self.lose_data, "mean", 0, 0, "put-files"),
            partial(self.lose_data, "state", 2, 2, "model"),
            partial(self.lose_data, "attributes", 0, 0, "rollback"),
            partial(self.lose_epochs, 2, "model"),
            *(partial(self.retain_by_age, rule_ms) for rule_ms in AGE_RULES_MS),
        ]

    def choose_episode(self) -> partial[None]:
        choose = self.random.choice
        is_suspended = self.random.random() < 0.6
        last_step, successor = (
            choose(RESTART + CHECKPOINT),
            choose(["model", "model", "import", "rollback"]),
        )
        next_action = choose(["model", "killed takeover", "rebuild-log", "import", "rollback"])
        object_name = choose(["mean", "state", "table", "attributes"])
        return choose(
            [
                partial(self.interrupt_model, last_step, is_suspended, False, successor),
                partial(self.interrupt_model, last_step, is_suspended, True, successor),
                partial(
                    self.requeue_tool,
                    choose(TOOLS),
                    choose([[0], [1], [0, 1], [2, 0]]),
                    choose(["SIGKILL", "SIGSTOP", "SIGCONT"]),
                ),
                partial(
                    self.lose_data,
                    object_name,
                    choose([0, 0, 0, 1, 2, 4]),
                    choose([0, 0, 1, 3]),
                    choose([next_action, next_action, "put-files"]),
                ),
                partial(self.lose_epochs, choose([1, 2]), next_action),
                partial(self.retain_by_age, choose(AGE_RULES_MS)),
            ]
        )


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--episodes", type=int, default=0, help="random ones; 0: the fixed ones")
    parser.add_argument("--timeout-seconds", type=int, default=180, help="a longer wait is a hang")
    parser.add_argument("--replication", choices=["immediate", "deferred"], default="immediate")
    parser.add_argument("--code", default="1+2", help="of the container; K+2 starts K+2 servers")
    default_directory = Path(__file__).resolve().parents[2] / "build/release/bin"
    parser.add_argument("--bin-directory", type=Path, default=default_directory)
    parser.set_defaults(servers_per_host=1, coordinators=3, separate_coordinators=False)
    parser.set_defaults(settings=["log_snapshot_entry_count=64", "lag_timeout_ms=1000"])
    options = parser.parse_args()
    options.bin_directory = options.bin_directory.resolve()
    options.hosts = sum(map(int, options.code.split("+")))
    return options


def run_episodes(driver: LaunchDriver, episode_count: int) -> None:
    driver.deployment.start_cluster("--group-count", GROUP_COUNT)
    driver.create_container()
    episodes = Episodes(driver)
    episodes.run_launch("model")
    episodes.run_launch("put-files")
    random_episodes = [episodes.choose_episode() for _ in range(episode_count)]
    for episode in random_episodes or episodes.list_fixed_episodes():
        log_message(f"{episode.func.__name__}{episode.args}")
        episode()
        driver.deployment.check_processes()
    driver.audit_container(should_read_all=True)


def main() -> int:
    options = parse_options()
    directory = Path(tempfile.mkdtemp(prefix="epochstore-launches-"))
    log_message(f"seed {options.seed} in {directory}")
    deployment = Deployment(options, directory, uses_namespaces=False)
    driver = LaunchDriver(deployment)
    has_failed = False
    try:
        run_episodes(driver, options.episodes)
    except HarnessError as error:
        log_message(f"FAILURE: {error}")
        deployment.save_diagnostics()
        has_failed = True
    finally:
        driver.kill_processes()
        deployment.close()
    return deployment.conclude_run(bool(report_violations(driver.history_directory) or has_failed))


if __name__ == "__main__":
    sys.exit(main())
