package isofarm.target;

/** Connects to nodes that have been started. The result takes over the deployment. */
@FunctionalInterface
public interface DeploymentConnector<T> {
  T connectToDeployment(Deployment deployment) throws InterruptedException;
}
