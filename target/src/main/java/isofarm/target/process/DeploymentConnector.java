package isofarm.target.process;

import isofarm.target.Deployment;

/** Connects to nodes that have all begun to listen. The result takes over the deployment. */
@FunctionalInterface
public interface DeploymentConnector<T> {
  T connectToDeployment(Deployment deployment) throws InterruptedException;
}
